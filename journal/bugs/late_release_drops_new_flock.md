# A late RELEASE unlocked a newer descriptor's flock

- **Found by:** an independent tester, a model.
- **Symptom:** Beside a large write, a process closed, opened and locked a file, and another mount was granted the same exclusive lock.
- **Cause:** The kernel names the holder by the address of its open file, which it reuses before the mount gets the RELEASE.
- **Fix:** A RELEASE skips a holder that a younger handle has used. That decision and a new request's registration exclude each other. Naming holders
  by handle was dropped: requests do not tell OFD from POSIX locks, and a process's opens must remain one holder.
  [A later fix](reopened_descriptor_inherits_locks.md) makes the younger descriptor wait. Only mappings now fill the kernel's queue, so the script has a variant that uses one.
- **Test:** `test/cases/scripts/late_release_drops_new_flock.py`, also with `--mapped`.
- **Cost:** The release of a locked descriptor scans the mount's handles.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
