# A reader that uses the page cache gets zeros during a lock (open)

- **Found by:** a developer, a model, while fixing [the read-only case](reader_gets_zero_while_appender_locks.md).
- **Symptom:** A read through an `O_RDWR` descriptor returned zeros from the old size to the end of that page, in 1 of 48 runs, 16 at once on 32 cores.
- **Cause:** The same race in the kernel's `read`. By reading, it also reaches a read-only handle that has locked while another handle's lock moves their node, and every reader before Linux 6.6.
- **Considered, not built:** `NOTIFY_STORE` into the old page raises the size before it copies. `FOPEN_DIRECT_IO` for a writable handle lets a mapped page overwrite its writes, which is worse.
  Before 6.6 that flag makes shared mappings fail. The mount could learn of reads that cross the end from their GETATTR, if attributes were not cached, and wait for those threads before the file grows.
- **Test:** `test/cases/scripts/writable_reader_gets_zero_during_lock.py`, expected to fail.
