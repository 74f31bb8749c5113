# Another mount's line appeared inside an append

- **Found by:** an independent tester, a model.
- **Symptom:** Periodic saves split records.
- **Cause:** One call can arrive as several WRITEs, and a save ran between them.
- **Fix:** Every commit waits for the end of the call.
- **Test:** `test/cases/scripts/large_append_is_split_by_other_mount.py`, `TestWrites/SaveSplitsNoAppend`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
