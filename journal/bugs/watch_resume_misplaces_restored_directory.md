# A resumed watch skipped the saves in a restored directory

Found by a tester, a model. After `mv`, `rm -r` and `restore --at`, a resumed watch printed only the removal. No release had this bug.

- **Cause.** The paths of directories were cached for a batch of records, which only a rename ended. A restore names a directory without a rename.
- **Fix.** Any change of a cached directory's name clears the cache.
- **Test.** [watch_resume_misplaces_restored_directory.py](../../test/cases/scripts/watch_resume_misplaces_restored_directory.py).
