# A `mkdir` and a concurrent move exceed the depth limit

- **Found by:** the developer of the depth fix, a model.
- **Symptom:** One site moves a tree down to depth 1,024 while another adds a level to it.
- **Cause:** A change above depth 128 needs no right that the move needs.
- **Fix:** Open. [Deep changes are ordered](concurrent_moves_exceed_depth_limit.md). To order all of them, every `mkdir` would need the owner of its
  top-level directory, or the move would have to borrow every directory of its tree. Neither was built.
- **Test:** `test/cases/scripts/shallow_mkdir_and_move_exceed_depth_limit.py`, which is expected to fail.
- **Cost:** None.
