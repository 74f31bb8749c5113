# Two removals left one machine

- **Found by:** an independent tester, a model.
- **Symptom:** Two concurrent `node remove` commands both succeeded on a site of three volumes.
- **Cause:** The check ran in the client, on a state that then changed.
- **Fix:** The mutation names the revision that was checked. The leader serializes such mutations and refuses an outdated one, and the command checks
  again. Machines that are down still count, or lost ones could not be removed in turn.
- **Test:** `test/cases/scripts/concurrent_removals_leave_one_machine.py`.
- **Cost:** None.
