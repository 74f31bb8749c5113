# A move undid a store in its holder's locked range

- **Found by:** an independent tester, a model. It was a regression of [another fix](mapped_store_reverts_range_of_other_draft.md).
- **Symptom:** A holder set a mapped byte to 1 and back to 0 while another lock moved the draft. `msync` succeeded, and the file had 1.
- **Cause:** The second writeback had the byte's value from before the move, so it counted as unchanged, and got the value of the first writeback.
- **Fix:** A byte that has been changed since the move is no longer refreshed.
- **Test:** `test/cases/scripts/move_reverts_mapped_store_in_locked_range.py`.
