# Appends by `F_SETFL` or `RWF_APPEND` replaced the file

- **Found by:** an independent tester, a model.
- **Symptom:** Another mount's line was erased.
- **Cause:** Only the flags of the open selected appends.
- **Fix:** The flags of each WRITE do. Those of `pwritev2` are read from `/proc`, as are [those of io_uring and AIO](io_uring_append_flag_erases_appends.md).
- **Test:** `test/cases/scripts/append_flag_set_after_open_erases_appends.py`, `TestWrites/WriteFlagsSelectAppends`, `TestAuthors/KilledAppenderByFcntl`.
- **Cost:** The first write after each save reads `/proc`.
