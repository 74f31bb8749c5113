# Open: a tree from before the upgrade can exceed the depth limit

- **Found by** a developer, a model, by testing what [an earlier fix](renames_exceed_depth_limit.md) left out.
- **Symptom.** A move put a directory at depth 1,042 (F26).
- **Cause.** Levels from before cluster version 4 have no recorded height.
- **Fix.** None was tried. It needs a scan of every directory after the upgrade.
- **Test.** `test/cases/scripts/tree_from_before_upgrade_exceeds_depth_limit.py`, expected to fail. Its control holds.
