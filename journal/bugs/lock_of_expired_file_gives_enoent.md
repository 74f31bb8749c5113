# A lock on an open, deleted file gives ENOENT (open)

- **Found by:** the tester `recorded history`, a model. 1c2dda9 has it too.
- **Symptom:** Under `keep_versions: 0`, a waiter's `flock` fails with ENOENT once the holder has replaced or unlinked the file.
- **Cause:** A lease pins the chunks of an open version, but not its inode. That expires at the owner, with its locks.
- **Considered, not built:** Granting the lock locally would admit the waiter while the holder still has it. The owner could postpone the expiry while
  the inode has locks, and for some seconds after the last unlock. That needs a cluster version, and misses a descriptor that locks later.
- **Test:** `test/cases/scripts/lock_of_expired_file_gives_enoent.py`, expected to fail.
