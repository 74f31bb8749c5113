# `status --check` passed before the first checkpoint

- **Found by:** a tester, a model.
- **Symptom:** After a retirement the namespace had no second copy, and no command said so.
- **Cause:** Only a failure of the archive was a problem.
- **Fix:** A missing checkpoint is one too, and the site is `not ready`. `site retire` and `wait` still do not wait for it.
- **Test:** `test/cases/scripts/status_passes_before_first_checkpoint.py`.
- **Cost:** None.
