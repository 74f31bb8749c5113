# An idle close published half of a copy

- **Found by:** an independent tester, a model.
- **Symptom:** `flock f true` or `touch f` saved the unfinished file of `cp`.
- **Cause:** Every write open of an unsaved name counted as its author.
- **Fix:** Only a handle with an unsaved change saves beside another write open.
- **Test:** `test/cases/scripts/idle_close_publishes_partial_copy.py`.
- **Cost:** See [authors](../draft-authorship.md#unsaved-changes-have-authors).
