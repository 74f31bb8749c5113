# `exec` missed a denied link

Found by a tester, a model. A task that ignored the denial of `ln -f work/frame frames/beauty.1001.exr` passed, and the old frame stayed.

- **Cause and fix.** Those of [a denied mkdir](exec_misses_other_refusals.md).
- **Related.** [A denied listing](exec_misses_denied_input_directory.md).
- **Test.** [exec_misses_denied_directory_open_and_link.py](../../test/cases/scripts/exec_misses_denied_directory_open_and_link.py).
- **Review of the changed test.** A model that did not write it: weaker by one case. The tester's `cp -R` moved to its own script, but its denied `ls` was dropped. C2 covers files that a task fails to read, not listings.
