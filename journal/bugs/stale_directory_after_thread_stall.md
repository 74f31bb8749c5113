# Open: `chdir` enters a replaced directory after one thread has stalled

- **Found by** a developer, a model, by testing what [an earlier fix](stale_directory_after_mount_stall.md) left out.
- **Symptom.** The thread that answered a LOOKUP was stopped for 2.7 s. A `chdir` that began after another mount's exchange entered the old directory (G4).
- **Cause.** The mount detects only a stall of its whole process, and a recall allows for a reply that is 2 s late.
- **Fix.** None was tried. The mount would have to know when each reply has been written, which go-fuse does not report by request.
  Caching no directory entry would also do, at one LOOKUP for each component of every path.
- **Test.** `test/cases/scripts/stale_directory_after_thread_stall.py`, expected to fail. Its control holds.
