# A reader split two mappings of one file

- **Found by:** an independent tester, a model.
- **Symptom:** The second `msync` undid the first.
- **Cause:** A closed but mapped handle did not count as a writer, so the next open got another draft.
- **Fix:** A write open shares the draft if RELEASE does not follow.
- **Test:** `test/cases/scripts/reader_splits_shared_mapping.py`.
- **Cost:** The first such open waits 1 s.
