# `watch --match` took quadratic time in a directory's pending names

- **Found by** an independent tester, a model.
- **Symptom.** Of 150,000 pending frames, 41,921 arrived in 60 s; 1c2dda9 gave all in 3 s (B7).
- **Cause.** `removeRecord` filtered all pending changes of the directory for each record.
- **Fix.** It stops at the change that it removes, which is near the head.
- **Test.** `TestRemoveRecordDoesNotMoveLaterPendingNames`.
