# A recovering survivor could not retire the lost site

- **Found by:** an independent tester, a model.
- **Symptom:** After a forced recovery, the survivor of two sites never served again.
- **Cause:** The recovery waited for the lost site, and a recovering site accepted no mutation.
- **Fix:** A recovering site fences the target, ends its recovery and commits the retirement. It first compares its state with the stamps and the
  archive, and refuses if it has no records.
- **Test:** `test/cases/scripts/recovering_survivor_cannot_retire.py`, `TestBackupFromBefore*`.
- **Cost:** None.
