# A reader that uses the page cache gets zeros during a lock (open)

- **Found by:** a developer, a model, while fixing [the read-only case](reader_gets_zero_while_appender_locks.md).
- **Symptom:** A read through an `O_RDWR` descriptor returned zeros from the old size to the end of that page, in 1 of 48 runs, 16 at once on 32 cores.
- **Cause:** The same race in the kernel's `read`. By reading, it also reaches a read-only handle that has locked while another handle's lock moves their node, and every reader before Linux 6.6.
- **Considered, not built:** `NOTIFY_STORE` into the old page raises the size before it copies. `FOPEN_DIRECT_IO` for a writable handle lets a mapped page overwrite its writes, which is worse.
  Before 6.6 that flag makes shared mappings fail.
- **Attempted fix:** The kernel no longer caches the attributes of a draft or locked file that has a reader, so each read across the end sends a GETATTR.
  After it drops pages, and before the file grows, the mount waits until each such thread has slept or run, for at most 2 s. `splice` sends no GETATTR.
- **Not confirmed:** The race did not recur without the fix in 12 runs on 3 cores, and a cluster under QEMU with `preempt=full` did not start. So the script keeps its mark.
- **Cost:** A request for each `fstat` of such a file and each read at its end. A lock that moves it waits for its runnable readers.
- **Test:** `test/cases/scripts/writable_reader_gets_zero_during_lock.py`, expected to fail, and `TestWaitForProgress`.
