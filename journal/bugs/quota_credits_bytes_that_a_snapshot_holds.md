# A quota credited bytes that a snapshot held

- **Found by** an independent tester, a model, with the simulation's quota and snapshot workloads in one run. 846fced has neither feature.
- **Symptom.** A tree with one owner exceeded its limit. After each snapshot, a live file could add its whole size again, and a log up to 16 KiB.
- **Cause.** A save that replaces an intermediate version, or merges a log's last chunk, releases those bytes at once, and the check subtracted them. With a snapshot they stay charged.
- **Fix.** The check subtracts no chunk that is preserved, or that the same record preserves.
- **Tests.** `TestQuotaDoesNotCreditAnIntermediateVersionThatASnapshotHolds` and `TestQuotaDoesNotCreditAMergedTailThatASnapshotHolds`.
