# A new descriptor inherited the locks of a closed one

- **Found by:** a developer, a model, as the remainder of [the late RELEASE](late_release_drops_new_flock.md).
- **Symptom:** A process closed a descriptor with an OFD lock, opened the file again and locked another range. Other mounts could not lock the first range.
- **Cause:** The kernel reused the address that names the holder, and the late RELEASE left that holder's locks to the new descriptor.
- **Fix:** The first `flock` or OFD request of a handle waits for the RELEASE of each older handle with that address. `/proc` tells an OFD from a POSIX request.
  A caller that the mount cannot inspect still inherits OFD ranges.
- **Test:** `test/cases/scripts/reopened_descriptor_inherits_locks.py`.
- **Cost:** Even a non-blocking request then waits while the kernel queues that RELEASE behind the writeback of a mapping.
