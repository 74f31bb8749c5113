# `execve` waited for its parent's save

- **Found by:** an independent tester, a model.
- **Symptom:** At a cut-off site, starting `true` took 28 s.
- **Cause:** Linux 7.3 sends the FLUSH before it replaces the address space, which was the mount's only sign of `execve`.
- **Fix:** The mount also reads the closer's system call. A child of `vfork` and the exit of an idle fork count as unused copies too, and such a close makes no other copy responsible for the save.
- **Test:** `test/cases/scripts/execve_waits_for_parents_save.py`, `TestSubprocessWaitsForNoSaveOfItsParent`, `TestExitOfAnIdleForkWaitsForNoSaveOfItsParent`.
- **Cost:** A close by a process that neither opened nor wrote the file reads more of `/proc`.
