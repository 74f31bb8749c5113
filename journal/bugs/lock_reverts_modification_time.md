# A lock brought back an old modification time

- **Found by:** an independent tester, a model.
- **Symptom:** After a lock moved a file, its mount showed the new content with the old time.
- **Cause:** With the writeback cache the kernel ignored the times in replies.
- **Fix:** The mount owns the times, and a move sets them.
- **Test:** `test/cases/scripts/lock_reverts_modification_time.py`, `TestWrites/ReaderKeepsItsTimes`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
