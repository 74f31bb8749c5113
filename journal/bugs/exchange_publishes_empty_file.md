# An exchange published an empty file

- **Found by:** an independent tester, a model.
- **Symptom:** `RENAME_EXCHANGE` saved an open destination without its bytes.
- **Cause:** Only the source's dirty pages were fetched.
- **Fix:** Both names are treated alike, and both drafts get their new links.
- **Test:** `test/cases/scripts/exchange_publishes_empty_file.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
