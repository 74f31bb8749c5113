# A close changed another user's file

- **Found by:** an independent tester, a model.
- **Symptom:** Bob opened a new name, Alice's 0600 file took it, and Bob's close overwrote that file or made it setuid.
- **Cause:** A commit by name changed whichever inode had the name. The kernel had checked only the one that was opened.
- **Fix:** A commit carries its writer's credentials. The owner requires the open's access to another inode, drops the attributes that need ownership,
  and requires write access to the directory if the save recreates a deleted name. A check in the mount was considered and dropped: appends and joins
  are unconditional, so it would race. `shotfs cp` and retried saves carry the writer too.
- **Test:** `test/cases/scripts/save_by_name_changes_another_users_file.py`, `TestCommitByNameChecksTheWriter`.
- **Cost:** A field of cluster version 4. Each write open by a user other than root reads its groups from `/proc`.
- **Not covered:** Mounts of earlier releases send no writer.
