# `RWF_APPEND` through io_uring erases other mounts' appends (open)

- **Found by:** a developer, a model, while fixing [the same for `pwritev2`](append_flag_set_after_open_erases_appends.md).
- **Symptom:** The write counts as an overwrite, so its close replaces the file.
- **Cause:** A WRITE request has the descriptor's flags but not the call's. `/proc` shows neither the flags of a consumed io_uring entry nor its thread's request.
- **Rejected:** Taking each such write at the end of the file for an append. Two plain io_uring writers of one file would be concatenated.
- **Test:** `test/cases/scripts/io_uring_append_flag_erases_appends.py`, expected to fail.
