# A lock publishes a new file with no bytes (open)

- **Found by:** the tester `saves`, a model.
- **Symptom:** A program that locks a file which it has just created, as libhdf5 does, shows other mounts the name with 0 bytes. That file stays if the
  program is killed.
- **Cause:** Locks belong to an inode at its owner, so `commitName` first creates the file there.
- **Fix:** None. These designs were examined, and none was built:
  - Removing the empty file after a kill lets a waiter lock a deleted inode while a third process locks a new one.
  - A lock on the name that only clients honour, through a reservation or a range of the directory, loses mutual exclusion with mounts of earlier
    releases. They create the file and lock its inode.
  - A lock on the name that the owner enforces can work. It needs a cluster version, a transfer to the inode within every commit that may create the
    file, retries included, and a rule for borrowed names. Every `open(lock, "w")` and `flock` would depend on it.
  - An unlisted entry can work too, but each lookup, listing, `rmdir`, `O_EXCL`, rename and watch must treat it as absent, and it must end with its locks.
- **Test:** `test/cases/scripts/lock_publishes_empty_new_file.py`, which is expected to fail.
