# A rename put an empty file over a frame

- **Found by:** an independent tester, a model.
- **Symptom:** After a close failed with ENOSPC, the rename succeeded.
- **Cause:** As in [failed_patch_is_not_kept](failed_patch_is_not_kept.md).
- **Fix:** The same.
- **Test:** `test/cases/scripts/rename_succeeds_after_full_cache_disk.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
