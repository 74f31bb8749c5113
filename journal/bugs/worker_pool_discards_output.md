# The end of a worker pool discards a job's output

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** `python3 job.py > f` exits with 0 and `f` keeps its previous version, in 3 of 10 jobs whose `with multiprocessing.Pool()` workers print. 1c2dda9 has it too.
- **Cause:** The end of the block sends SIGTERM to idle workers. They have written, so `decideClose` discards the draft.
- **Open:** No fix was tried. The mount cannot tell an idle worker from one that is ended between two writes, so letting the parent's exit status decide would save a killed writer's partial output. `pool.close()` and `pool.join()` avoid it.
- **Test:** `test/cases/scripts/worker_pool_discards_output.py`, expected to fail.
