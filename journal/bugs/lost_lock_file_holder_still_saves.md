# The holder of a lost lock file still saved

- **Found by:** an independent tester, a model.
- **Symptom:** After its mount was paused for 30 s, a holder of `versions.txt.lock` overwrote the next holder's update of `versions.txt`. No call
  failed.
- **Cause:** A save checked only the locks of its own file, and the unlock of a lost lock succeeded.
- **Fix:** A close, fsync or change of a name carries its caller. Before each send the client checks whether that process or an ancestor has requested
  or opened an exclusive lock of an ended lease. A check in the mount before the call would miss a lease whose end the call itself discovers. The
  unlock returns EIO. [Periodic saves](periodic_save_ignores_lost_lock.md) and [those after `munmap`](lost_lock_holder_escapes_check.md) needed other fixes.
- **Test:** `test/cases/scripts/lost_lock_file_holder_still_saves.py`, `TestLostLockFailsItsCallersChangesOfOtherFiles`.
- **Cost:** A daemon that holds a lock file on the mount fails the saves of all its descendants after a lost lease, until it unlocks or closes that
  file.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
