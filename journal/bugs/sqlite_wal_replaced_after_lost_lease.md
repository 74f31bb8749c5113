# A mount that had lost its lease replaced another mount's SQLite log

- **Found by:** a developer, a model, from an earlier developer's lead.
- **Symptom:** A mount with an unsaved commit (`synchronous=normal`) was paused for 36 s. Another mount opened the database and committed a row with
  `fsync`. The first connection's close then saved its old `NAME-wal`, and the stored database lacked that row.
- **Cause:** [The lock that admits one mount](sqlite_wal_on_two_mounts.md) is shared and on `NAME-shm`. Only a lost exclusive lock prevented a save.
- **Fix:** A change to `NAME-wal` records the lease of that lock, as a change under an exclusive lock does, and cannot be saved under another lease.
- **Test:** `test/cases/scripts/sqlite_wal_replaced_after_lost_lease.py`.
- **Cost:** After a lost lease, commits that SQLite had not synced become a failed save even if no other mount used the database.
  The mount's connections must all close before a new one can sync.
