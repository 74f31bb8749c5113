# Open: a terminated fork's stores are saved if it waited for a lock

- **Found by** a developer, a model, by looking for [the same mistake](terminated_fork_waiting_for_lock_is_saved.md) in mappings.
- **Symptom.** The parent's close saved half a file (F6, G11).
- **Cause.** `isKilledStoringFork` takes a wait for a shared semaphore, or any write call, for the sign of a pool's worker.
- **Fix.** None. The exception is kept: without it [every pool that fills a mapping](idle_process_kill_discards_stores.md) loses its result and exits with 0.
  1c2dda9 saves the stores of [every killed fork](killed_child_mapping_is_saved.md).
- **Test.** `test/cases/scripts/terminated_mapper_waiting_for_lock_is_saved.py`, expected to fail. Its control holds.
