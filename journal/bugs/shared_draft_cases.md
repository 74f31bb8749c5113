# Five faults of shared drafts

- **Found by:** the design review, a model.
- **Symptom:** A lock dropped an append after the removal of another hard link. `fsync` of an earlier read descriptor saved nothing. A read-only WAL connection missed a row. An append beside a range write erased another mount's append. A failed lock request released earlier ranges.
- **Cause:** Any unlink counted as a deletion. `fsync` knew only its own node. The connection locks only `db-shm`, so its descriptor of `db` never moved. A draft could not hold both kinds of change. The lock table had no ranges.
- **Fix:** Only the last name counts. A reader's `fsync` saves every draft of the file. A lock on `db-shm` moves its process's read descriptors of `db`. A draft is saved before it switches kinds. A failed request reverts only itself.
- **Test:** `test/cases/scripts/shared_draft_cases.py`.
- **Cost:** Each lock of a read-only WAL connection passes another barrier.
