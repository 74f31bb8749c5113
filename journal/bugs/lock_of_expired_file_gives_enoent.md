# A lock on an open, deleted file gave ENOENT

- **Found by:** a tester, a model. 1c2dda9 has it too.
- **Symptom:** Under `keep_versions: 0`, a waiter's `flock` failed with ENOENT once the holder had replaced or unlinked the file. So did `fchmod` on another mount.
- **Cause:** A lease pins the chunks of an open version, but not its inode. That expired at the owner, with its locks.
- **Fix:** At cluster version 4 the locks outlive the inode, and the site that allocated its ID grants them. A change of attributes applies to the descriptor alone.
  A subtree certificate may lock any expired inode, which has no path.
- **Not covered:** Such a lock leaves the descriptor at its version, because no later one is retained.
- **Cost:** The lock and its unlock need the site that created the file.
- **Test:** `test/cases/scripts/lock_of_expired_file_gives_enoent.py`, and `expired_lock_test.go` in `internal/meta/namespace`.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
