# `O_SYNC` appends were not saved

- **Found by:** an independent tester, a model.
- **Symptom:** After a kill of the mount the file was empty.
- **Cause:** The kernel sends no FSYNC for a handle with `FOPEN_DIRECT_IO`.
- **Fix:** Appenders no longer get that flag.
- **Test:** `test/cases/scripts/o_sync_append_is_not_saved.py`.
- **Cost:** Each such write waits for its save.
