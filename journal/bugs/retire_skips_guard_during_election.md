# An election bypassed the guard of a retirement

- **Found by:** an independent tester, a model.
- **Symptom:** `site retire` without `--force` retired a healthy site.
- **Cause:** The command took a new leader's lack of information for unreachability.
- **Fix:** The leader checks, just before the fence: it waits until the target answers or has been silent for 7 s.
- **Test:** `test/cases/scripts/retire_skips_guard_during_election.py`.
- **Cost:** The command can take 7 s. A leader of an earlier release ignores the condition.
