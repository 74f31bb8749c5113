# A directory of inline files could not be renamed

- **Found by:** an independent tester, a model.
- **Symptom:** The rename of 1,024 files of 64 KiB gave EFBIG.
- **Cause:** The client lists the tree with its inline bytes, and a page had no limit on bytes.
- **Fix:** See `large_listing_fails_unrelated_lookups.md`.
- **Test:** `test/cases/scripts/directory_of_small_files_cannot_be_renamed.py`.
- **Cost:** None.
