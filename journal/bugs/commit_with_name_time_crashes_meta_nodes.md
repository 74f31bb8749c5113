# One commit crashed every meta node

- **Found by:** an independent tester, a model.
- **Symptom:** A commit by inode with `retry_condition.name_time` crashed the owner's replicas, and again at each replay.
- **Cause:** The planner dereferenced the parent of a name that the commit lacks, and a mutation first runs after it is committed.
- **Fix:** `SanitizeMutation` refuses it before it is forwarded or proposed, which also protects replicas of an older build. Any panic of a planner is
  now a refusal: planners only read, so all replicas refuse alike, and a log that has the entry replays. Planning each mutation before its proposal
  was considered and dropped: it doubles the work, on a state that may differ.
- **Test:** `test/cases/scripts/commit_with_name_time_crashes_meta_nodes.py`, `TestCommittedMutationThatPanicsIsRefused`, `FuzzMutations` (123 inputs
  of 500 requests found no other failure).
- **Cost:** Two walks over each mutation; not measured.
- **Not covered:** A panic while effects are applied is still fatal. No input is known to cause one, so there is no test. A replica cannot refuse another
  site's record without diverging.
