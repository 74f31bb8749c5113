# A daemon or a shared holder saved after a lost lock

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](lost_lock_holder_escapes_check.md) left out. 1c2dda9 has it too.
- **Symptom.** After a pause of 30 s, it replaced the next holder's save (G15, F21).
- **Cause.** Only exclusive locks are checked. A daemon's exit shows no descriptors, and a reparented process is no descendant of the living requester.
- **Fix.** A lost shared lock on a whole file that is empty or open for writing counts like an exclusive one.
  A process counts as the holder of a lost `flock` if its exit closes that
  handle, or if it has the file open and no other open explains that descriptor.
- **Not covered, by reading.** A daemon whose exit closes the guarded file before the lock file, because the lock has the higher descriptor.
- **Regression.** At first every shared lock counted, so a reader of an HDF5 input could save no frame after an outage. The tester, a model, found that.
  A lock file that has content and is opened read-only looks like such an input, so its shared holder is not checked.
- **Test.** `test/cases/scripts/daemon_saves_after_lost_lock.py`, `TestLostSharedLockFailsSavesOnlyForALockFile`.
