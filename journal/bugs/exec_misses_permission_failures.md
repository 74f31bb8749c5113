# `exec` missed opens that were denied

Found by a tester, a model. A task passed with an unread input and the previous render's frames.

- **Cause.** The kernel refuses such an open without a request to the mount.
- **Fix.** While a task runs, the mount repeats the check at the lookup of a file and at the GETATTR of a directory (`denied_opens.go`). `__pycache__` is exempt. [Renames](exec_misses_refused_rename.md) and [other refusals](exec_misses_other_refusals.md) followed.
- **Test.** [exec_misses_permission_failures.py](../../test/cases/scripts/exec_misses_permission_failures.py), and `checkTaskPermissions` in test/pipeline.
- **Cost.** While a task runs, the lookup of a file that the caller may not write reads /proc once. It also failed [tasks that recover from a denial](commands_refuse_valid_use.md).
