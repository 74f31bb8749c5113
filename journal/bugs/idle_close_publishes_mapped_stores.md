# Open: an idle close publishes another process's stores

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](mapped_stores_not_saved_by_close_or_unlock.md) left out. 1c2dda9 has it too.
- **Symptom.** Another mount read half of the stores (F5, G11).
- **Cause.** A store names no handle, so it counts for each that can be mapped.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/idle_close_publishes_mapped_stores.py`, expected to fail. Its control holds.
