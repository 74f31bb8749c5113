# Changes through a descriptor wait behind the file's `fsync` (open)

- **Found by:** a developer, a model, while fixing [the calls that take a path](change_waits_behind_fsync.md).
- **Symptom:** At a cut-off site, `ftruncate` and `fchmod` wait for up to `save_timeout` instead of 10 s, as a write does.
- **Cause:** They wait for the kernel's lock of the file, which `fsync` holds, before they send any request.
- **Experiment:** On Linux 7.3 their kernel stacks end in `do_truncate` and `chmod_common`, outside FUSE, while `fuse_fsync` waits for the mount.
  Only the reply to the `fsync` can end their wait.
- **Rejected:** An `fsync` that gives up after 10 s would fail in cuts that it now survives.
- **Test:** `test/cases/scripts/descriptor_change_waits_behind_fsync.py`, expected to fail.
