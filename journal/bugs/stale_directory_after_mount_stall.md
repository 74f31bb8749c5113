# `chdir` entered a replaced directory after the mount had stalled

- **Found by** a tester, a model, from a limit in the manual.
- **Symptom.** The mount stalled for 2.5 s just before it replied to a LOOKUP, and another mount exchanged that directory. A later `chdir` entered the old one (G4, B12).
- **Cause.** The kernel counts an entry's timeout from the reply, so the entry outlived its delegation.
- **Fix.** No check before the reply helps, because the stall is inside its write. But a walk must also check the parent's permissions, whose
  timeout has ended. That GETATTR now sees whether the process has stood still for 0.5 s. If so it waits, as after a recall, until entries granted before the stall have expired.
- **What remains, by reading.** A stall of only the replying thread or the caller, or one that also holds up a reply with the parent's attributes.
  Caching no directory entry would close those, at one LOOKUP for each component of every path. The manual keeps this limit.
- **Test.** `test/cases/scripts/stale_directory_after_mount_stall.py`. On a busy machine it can pass without the fix.
- **Cost.** After a stall, paths through a directory with cached entries block once for 0.26 s. The mount wakes ten times a second.
