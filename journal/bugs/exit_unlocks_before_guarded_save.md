# An exit released a lock file before the guarded file was saved

- **Found by:** an independent tester, a model. 1c2dda9 has it too.
- **Symptom:** Processes on two mounts took an `fcntl` lock file, changed a counter and exited without a close. 12 increments gave 9.
- **Cause:** The exit closes the lock file first, and that FLUSH unlocks.
- **Fix:** At a normal exit, that FLUSH first runs the closes of the files in which the process has unsaved changes.
- **Not covered:** An explicit unlock saves only the locked file. The manual says so.
- **Cost:** In an outage, such an exit can wait for one more `save_timeout`.
- **Test:** `test/cases/scripts/exit_unlocks_before_guarded_save.py`.
