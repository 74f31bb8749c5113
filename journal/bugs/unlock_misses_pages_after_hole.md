# An unlock missed the pages after a hole

- **Found by:** an independent tester, a model.
- **Symptom:** Without `DIRECT_IO_ALLOW_MMAP`, unlock and rename saved an empty file.
- **Cause:** The recovery of appends from pages held back those past the end.
- **Fix:** That code is deleted with the writeback cache. The name of the feature is still accepted, and has no effect.
- **Test:** `test/cases/scripts/unlock_misses_pages_after_hole.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
