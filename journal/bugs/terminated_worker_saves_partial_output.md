# Open: a terminated worker's partial output is saved

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](worker_pool_discards_output.md) left out. 1c2dda9 passes the script.
- **Symptom.** Half of the output replaced the previous version (F6, G11).
- **Cause.** A write elsewhere is taken for the result of a finished task.
- **Tried.** Accepting that write only from a worker that is posting its queue's semaphore. The script then passes, but on a busy machine 2 of 40 ordinary
  `with Pool()` jobs, which had finished every task, lost their output. Without the change 0 of 42 did.
- **Decision.** The earlier fix stays, because the old bug was worse. It needed only plain use, and was silent too: the last close is that of an exit, so no caller
  got EIO. This one needs a job that abandons a running task and still exits with 0.
- **Test.** `test/cases/scripts/terminated_worker_saves_partial_output.py`, expected to fail. Its control holds.
