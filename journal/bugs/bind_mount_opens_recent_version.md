# A bind-mounted file served an old version for 50 ms

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](bind_mounted_file_serves_old_version.md) left out. 1c2dda9 has it too.
- **Symptom.** An open after another mount's close read the earlier content (G4).
- **Cause.** An OPEN passes no barrier if any thread has looked its node up in the last 50 ms.
- **Fix.** Only the thread's own latest LOOKUP spares the barrier, once, and not if it is known to belong to another call than an open.
- **Cost.** The lookup of a delegated file reads the thread's system call.
- **Test.** `test/cases/scripts/bind_mount_opens_recent_version.py`.
