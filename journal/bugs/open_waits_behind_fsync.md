# A truncating open waited behind an `fsync`

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** At a cut-off site, it waited for up to `save_timeout` instead of 10 s.
- **Cause:** The kernel locks a file during `fsync`. With the writeback cache, an open with `O_TRUNC` took that lock before it sent its request.
- **Fix:** The mount no longer uses that cache, so the open reaches it and moves to a node of its own. [Other calls](change_waits_behind_fsync.md) needed another fix.
- **Test:** `test/cases/scripts/open_waits_behind_fsync.py`. Its earlier form did not check that the `fsync` had started, and had one kind of writer.
- **Review of the changed test.** A model that did not write it: stricter. The limit is still 10 s, for three kinds of writer.
