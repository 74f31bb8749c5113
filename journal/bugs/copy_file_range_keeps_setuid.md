# copy_file_range kept setuid

- **Found by:** an independent tester, a model.
- **Symptom:** A group member replaced the bytes of root's 06775 file, and the mode stayed.
- **Cause:** `copy_file_range` and `fallocate` never cleared the bits, and a write cleared only those that its mount knew of.
- **Fix:** Both calls clear them. From cluster version 4 the owner also clears the present bits in a commit by a user other than root that sets no
  mode.
- **Test:** `test/cases/scripts/copy_file_range_keeps_setuid.py`, `TestCommitByNameChecksTheWriter`.
- **Cost:** None.
