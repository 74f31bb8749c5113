# Open: `renameat` of a moved directory gives ESTALE

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](moved_directory_in_use_gives_estale.md) left out. 1c2dda9 has it too.
- **Symptom.** The rename failed in a healthy cluster (G16, F18).
- **Cause.** Its only lookups are under the rename mutex, where the kernel cannot move the entry.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/renameat_of_moved_directory_gives_estale.py`, expected to fail. Its control holds.
