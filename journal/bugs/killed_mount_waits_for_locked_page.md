# A mount that was killed during a notification did not exit

- **Found by** a developer, a model, while looking for the cause of [another such hang](killed_mount_does_not_exit.md).
- **Symptom.** After SIGKILL, one thread stayed in `fuse_reverse_inval_inode`, and the mount's callers hung until `umount --force`.
- **Cause.** An invalidation waits uninterruptibly for pages that READ and WRITE requests hold. Its thread keeps `/dev/fuse` open, so the kernel never
  fails those requests. A separate descriptor table cannot help, because the call itself uses the device.
  A notification that waits for a directory's lock ended with SIGKILL on Linux 7.3. Older kernels were not tried.
- **Fix.** Each mount starts `shotfs mount-watchdog`, which reads a pipe from it. Normally the pipe ends with the mount, and the watchdog exits without effect.
  If the pipe outlasts the mount's main thread by 1 s, it aborts the connection: by `MNT_FORCE` while it keeps the mount busy, or without privileges through
  `/sys/fs/fuse/connections`.
- **Test.** `test/cases/scripts/killed_mount_waits_for_locked_page.py`. The path without privileges is untested: on the test machine only root may open `/dev/fuse`.
- **Limits.** It does nothing if it is killed together with the mount, or if the mount was detached first.
- **Cost.** One process per mount, with 8 MB of private memory and 0.1 s of CPU at its start.
