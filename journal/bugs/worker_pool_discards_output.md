# The end of a worker pool discards a job's output

- **Found by:** a tester, a model.
- **Symptom:** `python3 job.py > f` exits with 0 and `f` keeps its previous version, in 3 of 10 jobs whose `with multiprocessing.Pool()` workers print. 1c2dda9 has it too.
- **Cause:** The end of the block sends SIGTERM to idle workers. They have written, so `decideClose` discards the draft.
- **Fix:** The parent's exit status decides such a kill (`mount/jobs.go`). That covers only SIGTERM to a worker that runs its parent's program, which is
  no shell and has the file as its output. The worker must have completed a write to something else since its last one to the file, as it does to return
  a task's result (`syscw` of `/proc/PID/io`). Status 0 saves the file. Any other status, or a last close before the exit, discards it.
- **Rejected:** Letting status 0 cancel every kill, or SIGTERM to any background command or fork. `renderer & wait` would then publish half a frame,
  against F6. `/proc` does not show who sent a signal.
- **Cost:** Each write of a worker reads `/proc`. If a worker is terminated inside a task, after it has printed and then written elsewhere, and its parent
  still exits with 0, what it printed is saved. A worker that is terminated while it prints, or a job that exits with 1, keeps the previous version.
- **Test:** `test/cases/scripts/worker_pool_discards_output.py`, `TestAuthors/ExitStatusDecidesKill`.
- **Reproduced since:** [A terminated worker's partial output is saved](terminated_worker_saves_partial_output.md).
