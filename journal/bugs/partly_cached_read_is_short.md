# A partly cached read is short at a cut-off site (open)

- **Found by:** a tester, a model, as a lead. A developer, a model, reproduced it.
- **Symptom:** `pread` returns the first bytes of its range, which are right, although the file goes on. The next read gives EIO.
- **Cause:** The kernel returns the bytes that it has copied when a later page fails, and drops the error.
- **Why no fix is possible:** It copies cached pages before the mount has any request. Without the page cache it splits a call into requests of 1 MiB,
  and also returns what the earlier ones gave.
- **Experiment:** After a read of 8 MiB, a read of 24 MiB in the cut returned 12 MiB, both with `O_DIRECT` and on a build that sets `FOPEN_DIRECT_IO`.
  Both pass the script, whose first read is smaller than one request.
- **Test:** `test/cases/scripts/partly_cached_read_is_short.py`, expected to fail.
