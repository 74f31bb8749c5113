# A lock publishes a new file with no bytes (open)

- **Found by:** an independent tester, a model.
- **Symptom:** A program that locks a file which it has just created, as libhdf5 does, shows other mounts the name with 0 bytes. That file stays if the
  program is killed.
- **Cause:** Locks belong to an inode at its owner, so `commitName` first creates the file there.
- **Tried:** A prototype kept the exclusive `flock` of a new file on its name, at the directory's owner. The first commit of that name, by any client,
  moved the lock to the new inode. It passed the script, and excluded another mount, also over a rename. It was dropped, because it broke eight uses
  that work today. libhdf5 locks before it writes, so its file cannot be told from a lock file that is opened for update with truncation.
  - Four follow from hiding the name. While a new lock file was held, another mount got ENOENT when it tested the lock, created the name with `O_EXCL`,
    removed its directory, and could not break the lock with `rm -f`.
  - Four need more mechanism. After an unlink the lock was granted twice, and blocked the name's next file, as it did after a replacement.
    A waiter that shared a killed holder's draft got EIO.
- **Fix:** None. These designs were only examined:
  - Removing the empty file after a kill lets a waiter lock a deleted inode while a third process locks a new one.
  - A lock on the name that only clients honour, through a reservation or a range of the directory, loses mutual exclusion with mounts of earlier
    releases. They create the file and lock its inode.
  - An unlisted entry can work too, but each lookup, listing, `rmdir`, `O_EXCL`, rename and watch must treat it as absent, and it must end with its locks.
- **Test:** `test/cases/scripts/lock_publishes_empty_new_file.py`, which is expected to fail.
