# `chmod` was lost with another process's draft

- **Found by:** an independent tester, a model.
- **Symptom:** The kill of a writer undid the owner's `chmod` and `setxattr`.
- **Cause:** Every attribute change joined any dirty draft.
- **Fix:** For a file with a committed name, only times do. Other changes are committed at once, and repeated in the save where it would undo them.
- **Test:** `test/cases/scripts/chmod_lost_with_another_process_draft.py`.
- **Cost:** `cp -p` over an existing file pays a round trip for each attribute, and fails if the owner is unreachable.
