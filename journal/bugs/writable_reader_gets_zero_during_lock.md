# A reader that uses the page cache got zeros during a lock

- **Found by:** a developer, a model, while fixing [the read-only case](reader_gets_zero_while_appender_locks.md).
- **Symptom:** A read through an `O_RDWR` descriptor returned zeros from the old size to the end of that page, in 1 of 48 runs, 16 at once on 32 cores.
- **Cause:** The same race in the kernel's `read` and `splice`. The reader must lose its processor between two steps, which is rare with `preempt=none`.
- **Considered, not built:** `NOTIFY_STORE` into the old page raises the size before it copies. `FOPEN_DIRECT_IO` for a writable handle lets a mapped page overwrite its writes, which is worse.
- **Fix:** The kernel does not cache the attributes of a draft or locked file that has a reader, so each read across the end sends a GETATTR.
  After it drops pages, and before the file grows, the mount waits until each such thread has slept or run. `splice` sends no GETATTR on newer kernels,
  so a move also waits for every thread of the openers, and of their descendants that have the file open.
- **Not covered:** A `splice` from a descriptor that came over a socket or whose opener has exited.
- **Cost:** A request for each `fstat` of such a file and each read at its end. A lock that moves it lists those threads, and waits for the runnable ones.
- **Test:** `test/cases/scripts/writable_reader_gets_zero_during_lock.py` and `TestWaitForProgress`. Without arguments it runs the original workload.
  Its check `--preempted` fails without the fix under `preempt=none` too: a lock grew the file under 16 of 24 preempted readers.
  `--read` and `--splice` need `preempt=full`. These runs of them were under QEMU with `preempt=full`, for up to 60 s each:

| Kernel and call | No wait | Wait after GETATTR only | Both waits |
| --- | --- | --- | --- |
| 6.1, `read` | Zeros after 4 locks | Not run | None in 32 locks, with 12 readers instead of 64 |
| 6.1, `splice` | Not run | None in 49 | None in 36, with 12 readers |
| 6.12, `read` | Zeros after 2 | Not run | Not run to its end |
| 6.12, `splice` | Not run | Zeros after 6 | None in 18 |

A model that did not write b9d9f2f reviewed its change to the script, by reading: it is stricter. Both earlier workloads still run unchanged, as variants.
