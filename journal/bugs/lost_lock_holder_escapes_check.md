# The holder of a lost lock file escaped the check

- **Found by:** an independent tester, a model.
- **Symptom:** It replaced the next holder's save of the guarded file: by its exit, by `munmap`, through another process's `fsync`, or as a daemon whose parent had taken the lock.
- **Cause:** A save checked only its caller, only until the unlock, and only by living ancestors.
- **Fix:** Every save of an overwrite also checks its authors. The release of a lost lock marks their drafts, which then cannot be saved.
  Once the lock's requester and opener have exited, a process counts as a holder if it or an ancestor has the lock file open.
- **Fixed later:** [A daemon's exit, a reparented process and shared locks](daemon_saves_after_lost_lock.md).
- **Cost:** While a daemon holds such a lock at another site, each change on its mount reads the descriptors of its caller and ancestors. If that lock is lost, its waiters on the mount get EIO too.
- **Test:** `test/cases/scripts/lost_lock_holder_escapes_check.py`.
- **Reproduced since:** [A daemon or a shared holder saves after a lost lock](daemon_saves_after_lost_lock.md).
