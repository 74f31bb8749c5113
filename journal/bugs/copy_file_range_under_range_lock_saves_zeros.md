# A copy into a locked range was saved as zeros

- **Found by:** an independent tester, a model.
- **Symptom:** `copy_file_range` past the end, under a range lock, gave 200,000 zeros once another mount had saved its part.
- **Cause:** The range was recorded by a hole punch that changed nothing past the end, so the following extension reset the record.
- **Fix:** The extension comes first, and under range locks a punched hole always counts as a change.
- **Test:** `test/cases/scripts/copy_file_range_under_range_lock_saves_zeros.py`, `TestRangeSavesKeepOtherClientsRanges`.
- **Cost:** None.
