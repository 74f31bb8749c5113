# A close saved half an update after a write error

- **Found by:** an independent tester, a model.
- **Symptom:** One write failed in an outage, and the close saved the others.
- **Cause:** The kernel failed the write for its READ of the page, so the mount saw no write error.
- **Fix:** The mount gets the WRITE and records its error. In the original script the first write now fails too, so `write_waits_for_chunk.py` has one that succeeds before the outage.
- **Test:** `test/cases/scripts/partial_update_saved_after_write_error.py`, `test/cases/scripts/write_waits_for_chunk.py`.
- **Cost:** A partial write to a chunk that is not cached waits for it, and fails in an outage of the mount's site.
