# A log stopped saving after an outage

- **Found by:** an independent tester, a model.
- **Symptom:** After an `fsync` and a cut of 40 s, no later line was saved.
- **Cause:** The next write had to fetch the last chunk. That failed, which abandoned the draft.
- **Fix:** A live file's new bytes start a new chunk after every save, and saves merge small chunks.
- **Test:** `test/cases/scripts/log_stops_saving_after_outage.py`.
- **Cost:** A log that is fsynced often has a logarithmic number of chunks.
