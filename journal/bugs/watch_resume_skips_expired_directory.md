# A resumed watch skipped the events of an expired directory

Found by a tester, a model. With `keep_versions: 0`, the removal of a manifest was dropped.

- **Cause.** The path needed the inode of the directory.
- **Fix.** The later record of its removal has its name; see [the moved directory](watch_resume_skips_moved_directory.md).
- **Test.** [watch_resume_skips_expired_directory.py](../../test/cases/scripts/watch_resume_skips_expired_directory.py).
- **Cost.** A watch without a key cannot check the permissions of such a directory, and ends with an expired cursor.
- **Reproduced since:** [A watch without a key refuses a recent cursor](watch_without_key_expires_early.md).
