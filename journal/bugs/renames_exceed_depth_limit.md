# Moves bypassed the depth limit

- **Found by:** an independent tester, a model.
- **Symptom:** Renames reached depth 16,642, and the meta leaders passed 1 GiB.
- **Cause:** A move checked only the depth of the moved directory itself.
- **Fix:** Each directory has an upper bound on its height, which every new name of a directory raises. A move that would exceed the limit by that
  bound scans the tree, up to 20,000 entries, since it may have become shallower. Scanning on every move was considered and dropped: it is unbounded,
  and races with other moves.
- **Test:** `test/cases/scripts/renames_exceed_depth_limit.py`, `TestMoveKeepsTheWholeTreeWithinTheDepthLimit`.
- **Cost:** A table of cluster version 4, with one key per directory that has had a subdirectory.
- **Not covered:** Levels created before the upgrade count as zero, so one move of such a tree can exceed
  1,024. [Concurrent moves](concurrent_moves_exceed_depth_limit.md) needed another fix.
