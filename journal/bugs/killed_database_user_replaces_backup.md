# A killed process's dump replaced a complete one

- **Found by:** a tester, a model.
- **Symptom:** `db.sql` was saved half written.
- **Cause:** My first fix of [the journal's loss](killed_sqlite_writer_commits_half_a_transaction.md) took every name with the database's prefix. No release has this bug.
- **Fix:** Only SQLite's three suffixes count.
- **Test:** `test/cases/scripts/killed_database_user_replaces_backup.py`.
- **Cost:** None.
