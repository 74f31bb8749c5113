# The end of a worker pool discards a job's output

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** `python3 job.py > f` exits with 0 and `f` keeps its previous version, in 3 of 10 jobs whose `with multiprocessing.Pool()` workers print. 1c2dda9 has it too.
- **Cause:** The end of the block sends SIGTERM to idle workers. They have written, so `decideClose` discards the draft.
- **Fix:** The parent's exit status decides such a kill (`mount/jobs.go`). That covers SIGTERM to a helper of a process that has the file as its
  output. A helper is a shell's background command, or runs its parent's program. Status 0 saves the file. Any other status, or a last close before the exit, discards it.
- **Rejected:** Letting status 0 cancel every kill. `renderer; cleanup` would then publish half a frame after the OOM killer. `/proc` does not show who sent a signal.
- **Cost:** If a third party terminates a helper between two writes and its parent still exits with 0, the partial output is saved, as on a local disk.
  A job that ends its pool and exits with 1 still keeps the previous version, as the manual says of a killed writer.
- **Test:** `test/cases/scripts/worker_pool_discards_output.py`, `TestAuthors/ExitStatusDecidesKill`.
