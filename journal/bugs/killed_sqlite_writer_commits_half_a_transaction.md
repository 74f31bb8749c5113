# A killed SQLite process committed half a transaction

- **Found by:** an independent tester, a model.
- **Symptom:** 872 of 1,000 rows stayed changed.
- **Cause:** The shared database was kept, and its journal discarded.
- **Fix:** The killed process's `-journal`, `-wal` and `-shm` files are saved before its locks go. Saving all its files in the directory would publish partial ones.
- **Test:** `test/cases/scripts/killed_sqlite_writer_commits_half_a_transaction.py`.
- **Cost:** None.
