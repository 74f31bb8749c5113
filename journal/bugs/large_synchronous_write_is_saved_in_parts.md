# A large write with `RWF_DSYNC` was saved in parts

- **Trigger.** A write-only open of an empty file, without `O_APPEND` or `O_SYNC`, and then one call of over 1 MiB, or of over 256 buffers, with `RWF_DSYNC` or `RWF_SYNC`. No release had it.
- **Cause.** That descriptor bypassed the page cache, and the kernel then sends no FSYNC. So the mount saved in each WRITE, which does not say whether it is its call's last.
  Other mounts saw the parts, a kill left one, and with `RWF_APPEND` another mount's append could come between two.
- **Fix.** Every writer uses the page cache again. [The alternatives and the cost](../write-calls.md#removed-direct-writes).
- **Test.** [large_synchronous_write_is_saved_in_parts.py](../../test/cases/scripts/large_synchronous_write_is_saved_in_parts.py).
