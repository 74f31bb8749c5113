# A read replica blocked a restore

- **Found by:** an independent tester, a model.
- **Symptom:** With the replica as the survivor no leader arose. With the newest backup, it exited.
- **Cause:** A forced recovery considered only voters, and divergence was final.
- **Fix:** A learner with the force flag takes part if the voters lack a quorum. A diverged node [moves its state
  away](old_meta_disk_exits_after_site_recovery.md).
- **Test:** `test/cases/scripts/read_replica_blocks_restore.py`.
- **Cost:** None.
