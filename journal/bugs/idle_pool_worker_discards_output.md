# A terminated worker without a task discards its job's output (open)

- **Found by:** a tester of the mount, a model.
- **Symptom:** A pool's worker prints to a redirected output, returns no result afterwards and is terminated, as `multiprocessing.Pool` does on exit. The job exits with 0, but its output is not saved. `shotfs errors` has the bytes.
- **Cause:** [The fix for pools](worker_pool_discards_output.md) requires a write elsewhere after the worker's last one to the file. Without that rule, a worker that is
  terminated in the middle of its output would publish it.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/idle_pool_worker_discards_output.py`, expected to fail.
