# A lock on a directory excludes only its own mount (open)

- **Found by** a tester, a model.
- **Symptom.** Two mounts both get an exclusive `flock` of one directory (F19, G15).
- **Cause.** The kernel does not tell the mount. On Linux 7.3, with `SHOTFS_LOG_LEVEL=debug`, a `flock`, its unlock and a shared
  `fcntl` lock of a regular file each logged one SETLKW. On a directory the same calls succeeded and logged none.
- **No fix.** The mount sees only OPENDIR and RELEASEDIR, as for any listing, so it can neither take nor refuse the lock.
  The manual now says to lock a file.
- **Test.** The script, marked as expected to fail.
