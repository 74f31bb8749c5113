# A killed lock holder emptied its file

- **Found by:** an independent tester, a model.
- **Symptom:** The previous version was replaced by an empty one.
- **Cause:** The close of the lock's descriptor saved the other open before that open's close could discard it.
- **Fix:** An unlock applies the rule for killed writers.
- **Test:** `test/cases/scripts/killed_lock_holder_empties_file.py`.
- **Cost:** See [authors](../draft-authorship.md#unsaved-changes-have-authors).
