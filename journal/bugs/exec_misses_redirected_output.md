# `exec` missed the failed save of a redirected output

Found by a tester, a model. `shotfs exec -- COMMAND > FILE` exited with 0 at a cut-off site.

- **Cause.** `exec` held the descriptor, so the save followed its report.
- **Fix.** After a command that exits with 0, `exec` calls fsync on each writable descriptor that it inherited in the mount.
- **Test.** [exec_misses_redirected_output.py](../../test/cases/scripts/exec_misses_redirected_output.py).
- **Cost.** A shell that goes on writing to that descriptor makes a further version.
