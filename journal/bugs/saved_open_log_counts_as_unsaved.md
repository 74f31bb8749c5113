# An open log whose bytes are all saved counted as unsaved

- **Found by** an independent tester, a model.
- **Symptom.** `export` without a key skipped it, and `exec` waited 30 s and failed (F15). 1c2dda9 does not have it.
- **Cause.** An intermediate save leaves the draft dirty, and both tested only that.
- **Fix.** Both accept a draft whose every change is in an intermediate version. `export` also accepts the empty draft of an empty file, such as a lock file.
- **Test.** [The script](../../test/cases/scripts/saved_open_log_counts_as_unsaved.py).
