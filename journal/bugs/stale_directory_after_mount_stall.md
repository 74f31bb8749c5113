# `chdir` enters a replaced directory after the mount has stalled (open)

- **Found by** the tester "mount and clients", a model, from a limit in the manual.
- **Symptom.** The mount stalls for 2.5 s just before it replies to a LOOKUP, and another mount exchanges that directory. A later `chdir` enters the old one (G4, B12).
- **Cause.** The kernel counts an entry's timeout from the reply, so the entry outlives its delegation.
- **Considered, not built.** No check of the clock helps, because the stall is inside the write of the reply. A notification after the reply races
  with the next call. Caching no directory entry would fix it, at one LOOKUP for each component of every path.
- **Test.** The script, marked as expected to fail. It depends on timing.
