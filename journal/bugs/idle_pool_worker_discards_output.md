# A terminated worker without a task discarded its job's output

- **Found by:** a tester of the mount, a model.
- **Symptom:** A pool's worker printed to a redirected output, returned no result afterwards and was terminated, as `multiprocessing.Pool` does on exit. The job exited with 0, but its output was not saved.
- **Cause:** [The fix for pools](worker_pool_discards_output.md) required a write elsewhere after the worker's last one to the file.
- **Fix:** An exiting process still shows the system call that its signal interrupted (`mount/workers.go`). A wait for the queue of `multiprocessing` is between
  tasks; a sleep, a wait for a child or a `kill` is inside one. Any other call, and a main thread that has already gone, shows nothing. Then the worker must have
  written elsewhere, or have been seen waiting for the queue, since its last write to the file. One that has printed only to its standard error
  needs neither: it may still be importing modules, and has left no partial result.
- **Conflict of promises:** Read literally, F6 keeps the previous version, since a signal killed a process that had written. B10 and G2 save the complete
  output of a job that closed it and exited with 0. One file cannot have both results. The mount follows B10: a worker between tasks has finished writing.
  That is an exception to the literal F6, and the manual states it.
- **Cost:** After a worker's write the mount polls its system call, at most 5 times a second in a long task. If the job exits with 0, the output of a worker
  is saved although it was terminated inside a task, while it waited for a `multiprocessing.Lock`, or computed after a write elsewhere or to its standard error.
- **Test:** `test/cases/scripts/idle_pool_worker_discards_output.py`, with the tester's job unchanged. A first fix failed it on a busy machine, and made the job
  wait for its workers, which a reviewer rejected. `warning_of_starting_worker` now shows that failure in every run. [Standard output](starting_pool_worker_discards_output.md) remains open.
- **Review of the changed test.** A model that did not write it: the wait made it weaker, and is gone.
