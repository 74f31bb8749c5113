# The report of `exec` discards its own standard error

- **Found by** an independent tester, a model. f62e86c introduced it; e6e978b and 1c2dda9 pass the script.
- **Symptom.** A signal ends a command that never wrote to its standard error (B10, F6). After `exec --json ... 2> report`, the report still has the earlier run's `"exit_code": 0`.
  A shell that runs several tasks with `> summary 2>&1` loses the whole summary, although no signal reached any of its writers and it exits with 0.
- **Cause.** `exec` prints its report after `finishTask` has set `killedTask`, so it has overwritten the file. `isEndedAbnormallyBy` (`internal/mount/closefacts.go`) counts its exit as a kill,
  and `recordKillsLocked` sets `isWriterKilled`, which discards even while the shell has the file open.
- **Fix.** A write by `exec` cancels its kill for that file.
- **Test.** `test/cases/scripts/exec_report_discards_shared_output.py`.
