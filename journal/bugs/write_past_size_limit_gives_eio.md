# A write past 1 TiB gave EIO at the close

- **Found by:** an independent tester, a model.
- **Symptom:** The write succeeded, and nothing gave EFBIG.
- **Cause:** The refusal came during writeback.
- **Fix:** The write returns EFBIG, and fails every later save of that draft.
- **Test:** `test/cases/scripts/write_past_size_limit_gives_eio.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
