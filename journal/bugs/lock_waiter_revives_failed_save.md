# A lock waiter saved another process's failed bytes over a newer version

- **Found by:** a tester, a model. 1c2dda9 passes.
- **Symptom:** A holder wrote through a second descriptor, whose close failed in a cut. Another site then locked and saved. A waiter on the first mount
  got the lock, read the failed bytes, and its unlock saved them.
- **Cause:** The waiter's descriptor kept the draft. The writer's handle was gone at the unlock, so no failed unlock was recorded, and the next lock kept the changes.
- **Fix:** A failed save records the ranges that were changed under an exclusive lock. The end of a lock on any of them counts as a failed unlock, whoever wrote them.
- **Test:** `test/cases/scripts/lock_waiter_revives_failed_save.py`.
- **Cost:** A process that wrote without a lock, while another on its mount held one, cannot repeat a failed `fsync` after that unlock. `shotfs errors` has its bytes.
