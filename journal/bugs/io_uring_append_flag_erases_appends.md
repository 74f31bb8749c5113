# `RWF_APPEND` through io_uring erased other mounts' appends

- **Found by:** a developer, a model, while fixing [the same for `pwritev2`](append_flag_set_after_open_erases_appends.md).
- **Symptom:** The write counted as an overwrite, so its close replaced the file. AIO had the same bug.
- **Cause:** A WRITE request has the descriptor's flags but not the call's.
- **Fix:** A submitted entry stays in the caller's memory until it is reused. The mount reads the entries of the caller's rings, or those of its
  `io_submit`, and takes the flags of the ones that match the request's file and range (`proc/writeflags.go`). If none matches, or they disagree, a
  write at the end of the file is an overwrite whose save fails rather than replace bytes that another mount has added (`fsclient/possibleappend.go`).
- **Rejected:** Taking each such write for an append. Two plain io_uring writers of one file would be concatenated.
- **Cost:** Each such append, and the first plain write after a save, reads the caller's memory map and rings. With unknown flags, a close that races with
  another mount's longer version gives EIO. They are also unknown for a ring that `/proc/PID/mem` does not show.
- **Test:** `test/cases/scripts/io_uring_append_flag_erases_appends.py`.
