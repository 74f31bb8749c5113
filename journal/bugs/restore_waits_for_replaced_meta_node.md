# A restore waited for a replaced meta node

- **Found by:** a model that read the code.
- **Symptom:** After a restore from a backup that predated the replacement, the site elected no leader.
- **Cause:** The recovery of the Raft group needed every voter of the backup's membership.
- **Fix:** A voter that has left the configuration counts as an empty disk, once every configured voter has answered and none has a later log. If too few disks
  have data then, `--restored` forces the recovery.
- **Test:** `test/cases/scripts/restore_waits_for_replaced_meta_node.py`.
