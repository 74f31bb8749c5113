# A mapped store overrode a later `futimens`

- **Found by:** a tester, a model.
- **Symptom:** The saved file had the time of the close.
- **Cause:** Without the writeback cache the kernel no longer writes pages before that call. No release has this bug.
- **Fix:** The mount fetches them first.
- **Test:** `test/cases/scripts/mapped_store_overrides_later_utime.py`.
- **Cost:** None.
