# Commands wrote through a read-only bind mount

- **Found by:** an independent tester, a model.
- **Symptom:** `shotfs restore` and `cp` changed files where `open` gave EROFS.
- **Cause:** The kernel checks no mount flag for an ioctl.
- **Fix:** The mount finds the ioctl's descriptor in `/proc`, and requires that it is still that directory on a writable mount. Commands that run with
  a key check `statfs`.
- **Test:** `test/cases/scripts/commands_write_through_read_only_bind_mount.py`.
- **Cost:** None.
- **Not covered:** A mount that may not inspect its caller. Landlock and AppArmor rules. `errors --retry` and `--discard`, which act only on the
  caller's own saves.
