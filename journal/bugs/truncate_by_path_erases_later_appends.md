# `truncate` beside an appender erased later appends

- **Found by:** an independent tester, a model.
- **Symptom:** Another mount's saved line was gone.
- **Cause:** The truncation was left to any other write handle, whose next save replaced the file.
- **Fix:** It is saved at once, unless another handle has an unsaved overwrite.
- **Test:** `test/cases/scripts/truncate_by_path_erases_later_appends.py`.
- **Cost:** None.
