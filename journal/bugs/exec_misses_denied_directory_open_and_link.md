# `exec` missed a denied link

Found by the `tpipeline` tester, a model. A task that ignored the denial of `ln -f work/frame frames/beauty.1001.exr` passed, and the old frame stayed.

- **Cause and fix.** Those of [a denied mkdir](exec_misses_other_refusals.md).
- **Not changed.** The tester also expected a denied listing to fail the task. C2 covers files, and programs list search paths that they may not read, so `checkTaskPermissions` expects that to pass.
- **Test.** [exec_misses_denied_directory_open_and_link.py](../../test/cases/scripts/exec_misses_denied_directory_open_and_link.py).
