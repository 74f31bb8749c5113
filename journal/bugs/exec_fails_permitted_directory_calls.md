# `exec` failed a task for directory calls that succeeded

- **Found by** an independent tester, a model.
- **Symptom.** It reported `ls` of a readable but unsearchable directory, and a `mv` through a symbolic link (C2). The checks of [listings](exec_misses_denied_input_directory.md) and [renames](exec_misses_refused_directory_rename.md) had introduced this.
- **Cause.** The open of a readable directory counted as a denied search, and the link's target was taken for the source because of its name.
- **Fix.** It does not count, and an open after a `chmod` excuses an earlier denial. The name of the source's parent must match too.
- **Test.** [The script](../../test/cases/scripts/exec_fails_permitted_directory_calls.py).
