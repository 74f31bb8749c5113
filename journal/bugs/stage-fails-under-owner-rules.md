# The commit of a staged tree timed out under owner rules

- **Found by:** an independent tester, a model.
- **Symptom:** With `owner` rules that give directories inside the tree to other sites, `stage` failed after `save_timeout` and discarded the tree. Five empty directories were enough.
- **Cause:** A batch addressed directories of several sites, so its executor borrowed them, one per round trip. Each attempt found all but the last one back at their
  owners. By reading, placement returns them: it applies an `owner` rule to a borrowed directory too, and ignores holds.
- **Fix:** The commit batches entries by the owner that the rules give their directory, and borrows nothing. Placement is unchanged.
- **Test:** `TestStageWithOwnerRules` in `test/filesystem`.
- **Cost:** Three evaluations of the policy for each directory.
