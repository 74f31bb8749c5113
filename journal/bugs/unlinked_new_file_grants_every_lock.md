# Every lock was granted on a file that was unlinked before its first save

- **Found by:** a developer, a model.
- **Symptom:** A process created and unlinked a scratch file, and forked. Both processes got its exclusive lock at once.
- **Cause:** Such a file has no inode at an owner, so the client granted each request. The kernel checks no lock of this mount itself.
- **Fix:** From cluster version 4 the mount's own site keeps those locks, as it does for [an expired inode](lock_of_expired_file_gives_enoent.md).
- **Cost:** Each such request takes a round trip within the site.
- **Test:** `TestSharedFiles/LocksOfUnlinkedNewFile`.
- **Review of the test.** A model that did not write it: as strict. `test/filesystem/locks_test.go` only gained this case.
