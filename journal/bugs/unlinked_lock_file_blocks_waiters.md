# An unlinked lock file stays locked (open)

- **Found by:** the tester `save and lock path`, a model. 1c2dda9 has it too.
- **Symptom:** Another mount unlinks a lock file that its holder opened with `O_TRUNC`. It stays locked after the close, so waiters hang.
- **Cause, by reading:** Most likely the close creates the file again, and `releaseLock` then looks up the new inode.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/unlinked_lock_file_blocks_waiters.py`, expected to fail.
