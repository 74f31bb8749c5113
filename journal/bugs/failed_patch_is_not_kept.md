# A failed patch held back neither a rename nor a manifest

- **Found by:** an independent tester, a model.
- **Symptom:** A patch at a cut-off site was listed as a killed writer's, and the old frame was published.
- **Cause:** An error during writeback abandoned the draft.
- **Fix:** The write itself returns the error, and the close records an ordinary failed save. The bytes of a write that returned an error are not kept.
- **Test:** `test/cases/scripts/failed_patch_is_not_kept.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
