# A draft with an unsaved range hid later saves

- **Found by:** an independent tester, a model. 1c2dda9 passes.
- **Symptom:** Opens returned to an older version, and a `truncate` was dropped. After the holder's own overwrite, its append was saved in the middle of the file.
- **Cause:** The first two are [an outdated draft](range_holder_reads_other_draft.md). The last came with [the fix for a holder's second open](range_holder_misses_own_second_open.md),
  which shared a draft that the truncation had canceled, and did not move it.
- **Fix:** A canceled draft moves too, already at the overwrite's save. An open does not prefer a holder's draft whose changes prevent a move.
- **Test:** `test/cases/scripts/range_holder_draft_hides_saves.py`.
