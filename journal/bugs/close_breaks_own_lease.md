# A close breaks its process's own write lease

- **Found by:** a tester, a model.
- **Symptom:** A process with `F_SETLEASE` `F_WRLCK` on an `O_RDWR` descriptor gets SIGIO in its own close. 1c2dda9 does not have it.
- **Cause:** `writeDirtyPages` makes the mount open the file, which breaks the lease. By reading, lock requests and saves of live files do so too.
- **Fix:** The mount opens the file only if a descriptor's `fdinfo` shows no lease. After the opener's last close it reads `/proc/locks` instead, and only
  for a file with mapped stores, because that read is slow. Otherwise it fetches dirty pages by dropping them, which needs no open.
- **Cost:** A lock request on an `O_RDWR` file scans the opener's descriptors. A lease that another thread takes between the check and the open is still broken.
- **Test:** `test/cases/scripts/close_breaks_own_lease.py`.
