# `exec` fails a permitted move into a directory given by its bare name

- **Found by** an independent tester, a model. 1c2dda9 does not have it. By its diff, 7d0f85d added it.
- **Symptom.** In an unwritable `publish/sh010`, `mv ../../work/sh010/beauty beauty` moves the source into the writable `beauty`, and succeeds. `exec` reports a denied rename and exits with 1 (C2).
- **Cause.** `rankPathMatch` (`internal/mount/denied_opens.go`) compares only the parent's name. For the lookup of the destination, the source's path ranks 2 and the destination's 1, so `recordDeniedRename` takes it for the source.
- **Fix.** 7d0f85d is undone. It had not fixed [its bug](exec_misses_refused_directory_rename.md).
- **Test.** `test/cases/scripts/exec_fails_permitted_move_into_bare_name.py`.
