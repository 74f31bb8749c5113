# Concurrent moves exceeded the depth limit

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** One site deepened a tree while another moved its ancestor down, to a depth of 1,202.
- **Cause:** Each checked its own replica, and the two moves needed no common right.
- **Fix:** A `mkdir` or a downward move that reaches below depth 128 needs the move right of the top-level directory of each tree that it changes.
- **Test:** `test/cases/scripts/concurrent_moves_exceed_depth_limit.py`, `TestDeepChangesAtTwoSitesAreOrdered`.
- **Cost:** Such changes depend on the owners of those directories.
- **Not covered:** Changes above that depth are [not ordered](shallow_mkdir_and_move_exceed_depth_limit.md).
