# After a forced removal, a busy spare kept two fragments of a stripe

- **Found by:** an independent tester, a model.
- **Symptom:** `status` had no problem after `node remove --force` and the repair, but the loss of two machines destroyed stripes at that site. That lasted while the spare was busy, for up to six hours.
- **Cause:** The removed volume's fragment was rebuilt on a spare that already had another. Moves were never postponed while a volume was lost or draining, but a removed volume is neither.
- **Fix:** A move is not postponed if the spare's machine is the holder of another fragment.
- **Test:** `TestBusySpareThatReplacesARemovedHolderMovesItsOtherFragment`.
