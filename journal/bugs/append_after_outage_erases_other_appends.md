# An append after an outage replaced the log

- **Found by:** an independent tester, a model.
- **Symptom:** After a cut of 12 s, `>> farm.log` erased another site's saved lines.
- **Cause:** The published size lacked a suffix whose save had failed. The next append had another offset, and so became an overwrite.
- **Fix:** The size is always that of the content, and a WRITE with `O_APPEND` always appends.
- **Test:** `test/cases/scripts/append_after_outage_erases_other_appends.py`.
- **Cost:** None.
