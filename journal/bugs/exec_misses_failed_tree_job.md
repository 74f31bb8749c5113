# `exec` missed a failed `shotfs cp` or `rm`

Found by a tester, a model. A task that ignored a failed copy passed.

- **Cause.** Tree jobs did not record their failures.
- **Fix.** A job adds its failure to the caller's tasks.
- **Test.** [exec_misses_failed_tree_job.py](../../test/cases/scripts/exec_misses_failed_tree_job.py).
- **Cost.** None.
