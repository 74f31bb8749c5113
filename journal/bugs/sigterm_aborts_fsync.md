# SIGTERM aborted an fsync

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** The fsync gave ECONNABORTED, and its bytes were neither saved nor kept.
- **Cause:** The shutdown waited only for closed handles, and only for `save_timeout`.
- **Fix:** It also waits until each save in progress is committed or kept, and then 2 s for the call's reply.
- **Test:** `test/cases/scripts/sigterm_aborts_fsync.py`.
- **Cost:** Such a shutdown takes as long as the save, and 2 s more.
