# `exec` misses EROFS, a denied mkdir and some refusals of `rm` and `cp` (open)

- **Found by** models: the fixer of [denied opens](exec_misses_permission_failures.md), and the tester of the clients.
- **Symptom.** A task that ignores these errors passes.
- **Cause.** The kernel refuses the first two without a request. `shotfs rm` checks its permission before it asks the mount, and the EEXIST of
  `shotfs cp` counts as an answer, not as a failure.
- **Fix.** None was tried. A lookup does not tell which bind mount it came through, so the mount would have to infer EROFS from an open that never arrives.
- **Test.** `test/cases/scripts/exec_misses_other_refusals.py`, expected to fail.
