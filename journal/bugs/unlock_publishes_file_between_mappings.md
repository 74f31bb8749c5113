# An unrelated unlock publishes a file between its writer's mappings

- **Found by** an independent tester, a model. 3297042 introduced it; e6e978b and 1c2dda9 pass the script.
- **Symptom.** A writer keeps its descriptor open, maps one part of a file at a time, and is killed between two parts. Another mount reads half new and half old bytes (F6, G11).
  It takes a process that stores nothing, opens and closes the file with `O_RDWR` under a lock on another file, has an idle fork with that descriptor, and unlocks.
- **Cause.** `isUnmappedByAll` (`internal/mount/unmapped.go`) counts another opener without a current writable mapping as finished, although its descriptor is open and the stores are its own.
- **Fix.** 3297042 is undone, which reopens [its bug](unlock_skips_unmapped_file_with_other_opener.md).
- **Test.** `test/cases/scripts/unlock_publishes_file_between_mappings.py`.
