# A copy after another open's overwrite was dropped

- **Found by:** an independent tester, a model.
- **Symptom:** `fsync` and close succeeded and saved nothing.
- **Cause:** Cloned ranges did not raise the change count.
- **Fix:** Every change raises it in one place.
- **Test:** `test/cases/scripts/copy_file_range_after_other_overwrite_is_dropped.py`.
- **Cost:** None.
