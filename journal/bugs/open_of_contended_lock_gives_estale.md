# The open of a contended lock file gave ESTALE

- **Found by** CI, in one run of `unlock_precedes_save_of_unmapped_file`. 1c2dda9 has the bug too.
- **Symptom.** One of eight concurrent `flock` commands could not open the lock file (F19, G16).
- **Cause.** Readers of a version share a node until one of them locks it. A lock between a LOOKUP and its OPEN makes the kernel repeat the
  walk, but only once, and the repeated walk selected a shared node again.
- **Fix.** A repeated read open of a saved version gets a node of its own.
- **Test.** The script, which suspends the open after each walk with a lease.
- **Cost.** Such a descriptor shares no page cache with other readers of the version.
