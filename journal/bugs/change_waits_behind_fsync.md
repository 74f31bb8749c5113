# Changes to a file wait behind its `fsync` (open)

- **Found by:** a developer, a model, who timed ten calls against seven kinds of writer.
- **Symptom:** At a cut-off site, `truncate`, `chmod`, `utime` and `unlink` of a file whose `fsync` is waiting took 26 to 27 s. So did a truncating open
  of an unsaved file that was created with `O_EXCL`, which must share its creator's node.
- **Cause:** The kernel locks the file during `fsync`, and takes that lock for these calls. All but the open wait before the mount has their request.
- **Considered, not built:** Failing their LOOKUP would hold the directory lock meanwhile, and fail a `chmod` that needs no other site. A node of their
  own would only move the wait to the draft's commit in the client. An `fsync` that gives up after 10 s would fail in cuts that it now survives.
- **Test:** `test/cases/scripts/change_waits_behind_fsync.py`, expected to fail.
