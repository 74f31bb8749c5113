# A repeated Sync crashed a Go client without a cache directory

- **Found by:** an independent tester, a model.
- **Symptom:** After a Sync failed in a cut, the next one panicked.
- **Cause:** Without a directory the failed save still claimed to have its bytes, so the retry wrote a record through a nil function.
- **Fix:** Such a save is marked as not kept. A Sync then commits the open file's content again, after it has resolved a send in doubt. Close does the
  same, and so does a mount whose disk had no room for the failed save.
- **Test:** `test/cases/scripts/go_sync_retry_panics.py`, `TestSyncRepeatsASaveWhoseBytesWereNotKept`.
- **Cost:** A Close after a failed Sync can wait for `save_timeout` again.
