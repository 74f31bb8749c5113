# `wait` succeeded once its path was replaced

Found by a tester, a model. A save by rename ended it with "aligned: 0 files".

- **Cause.** It resolved the path once.
- **Fix.** It resolves the path after each survey, and starts again if a symbolic link was redirected.
- **Test.** [wait_succeeds_after_path_is_replaced.py](../../test/cases/scripts/wait_succeeds_after_path_is_replaced.py).
- **Cost.** One query for each poll.
