# A periodic save ignored a lost lock

- **Found by:** a model, by reading.
- **Symptom:** The holder of a lost lock file replaced the next holder's `*.log` by a periodic save.
- **Cause:** Lost locks were checked for the caller of a save, and a periodic save has none.
- **Fix:** It checks every process that has an unsaved change in the draft.
- **Test:** `test/cases/scripts/lost_lock_file_holder_still_saves.py`.
