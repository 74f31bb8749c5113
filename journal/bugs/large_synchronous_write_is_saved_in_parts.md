# A large write with `RWF_DSYNC` is saved in parts

- **Trigger.** A write-only open of an empty file, without `O_APPEND` or `O_SYNC`, and then one call of over 1 MiB, or of over 256 buffers, with `RWF_DSYNC` or `RWF_SYNC`.
- **Cause.** That descriptor [bypasses the page cache](../write-calls.md), and the kernel then sends no FSYNC. So the mount saves in each WRITE, which does not say whether it is its call's last.
  Other mounts see the parts, a kill leaves one, and with `RWF_APPEND` another mount's append can come between two.
- **Not fixed.** The call's length is in the caller's memory, but a call can end early, and a wrong guess would omit a save that was promised.
- **Test.** [large_synchronous_write_is_saved_in_parts.py](../../test/cases/scripts/large_synchronous_write_is_saved_in_parts.py), which is expected to fail.
