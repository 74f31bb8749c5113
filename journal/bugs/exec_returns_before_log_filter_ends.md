# `exec` returned before a filter had written the end of its log

- **Found by** an independent tester, a model.
- **Symptom.** It exited with 0 when 1 of 502 lines was saved (C2).
- **Cause.** Since [an idle log counts as saved](saved_open_log_counts_as_unsaved.md), `exec` no longer waited for its close.
- **Fix.** `exec` waits for the close, and after `save_timeout` fails only if a change is unsaved.
- **Test.** [The script](../../test/cases/scripts/exec_returns_before_log_filter_ends.py).
- **Cost.** A task that leaves a helper with an open log takes `save_timeout` longer.
