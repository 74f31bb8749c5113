# restore revealed what a private directory had held

- **Found by:** an independent tester, a model.
- **Symptom:** After a move out of a 0700 directory, another user restored what had been deleted or overwritten inside it.
- **Cause:** Earlier states were judged by the history of their present ancestors.
- **Fix:** `PastAccessQuery` traces an inode back through its renames, and checks each ancestor of that time by its permissions of that time.
  `versions` and `restore` ask it for each version and deleted entry. If a rename has expired, only the owner passes.
- **Test:** `test/cases/scripts/restore_reveals_history_from_private_directory.py`, `TestHistory/Permissions` for a single moved file.
- **Cost:** One batched query per state, except for root.
- **Not covered:** A meta node of an earlier release cannot answer, and hides nothing.
