# An unlinked lock file stayed locked

- **Found by:** a tester, a model. 1c2dda9 has it too.
- **Symptom:** Another mount unlinked a lock file that its holder had opened with `O_TRUNC`, or appended to. It stayed locked after the close, so waiters hung.
- **Cause:** The save created the file again (`readTargetAsNewFile`), and the unlock looked for locks on the new inode.
  After an `fsync` it therefore also skipped the save of later writes.
- **Fix:** A file remembers the inodes that it has locked. An unlock or a downgrade applies to all of them.
- **Test:** `test/cases/scripts/unlinked_lock_file_blocks_waiters.py`.
