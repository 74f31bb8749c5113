# An old revocation list undid a revocation

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** After an earlier `ca.crl` and a restart, the nodes served a revoked administrator.
- **Cause:** Revocations were remembered only in memory.
- **Fix:** Each node and mount stores the serial numbers in its data and state directories, or its cache directory, and merges them at start.
- **Test:** `test/cases/scripts/old_revocation_list_undoes_revocation.py`.
- **Cost:** The file `revoked-serials-v1`.
- **Not covered:** A new machine, or a mount with an empty cache directory, that is given the old list.
