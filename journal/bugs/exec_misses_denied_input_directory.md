# Open: `exec` misses the denied listing of an input directory

Found by the `tpipeline` tester, a model. A task that ignores the failure of `cp -R textures work/` passes.

- **Cause.** `recordDeniedOpen` judges only regular files.
- **Fix.** None was tried. Programs also list search paths that they may not read, and `checkTaskPermissions` expects a denied `ls` to pass.
- **Test.** [exec_misses_denied_input_directory.py](../../test/cases/scripts/exec_misses_denied_input_directory.py), expected to fail.
