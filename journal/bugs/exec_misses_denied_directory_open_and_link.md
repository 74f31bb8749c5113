# `exec` missed a denied link

Found by the `tpipeline` tester, a model. A task that ignored the denial of `ln -f work/frame frames/beauty.1001.exr` passed, and the old frame stayed.

- **Cause and fix.** Those of [a denied mkdir](exec_misses_other_refusals.md).
- **Open.** [A denied listing](exec_misses_denied_input_directory.md).
- **Test.** [exec_misses_denied_directory_open_and_link.py](../../test/cases/scripts/exec_misses_denied_directory_open_and_link.py).
