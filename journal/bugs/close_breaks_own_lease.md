# A close breaks its process's own write lease

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** A process with `F_SETLEASE` `F_WRLCK` on an `O_RDWR` descriptor gets SIGIO in its own close. 1c2dda9 does not have it.
- **Cause:** `writeDirtyPages` makes the mount open the file, which breaks the lease. By reading, lock requests and saves of live files do so too.
- **Open:** No fix was tried.
- **Test:** `test/cases/scripts/close_breaks_own_lease.py`, expected to fail.
