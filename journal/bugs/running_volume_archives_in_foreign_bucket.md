# A running volume archived files in another cluster's bucket

- **Found by** an independent tester, a model, who replaced the bucket's stamps under a running cluster. 846fced has no archive.
- **Symptom.** The sites dropped their copies, and the only one was in a bucket whose owner deletes unknown objects.
- **Cause.** A volume compared the bucket's stamp only until it had accepted it once.
- **Fix.** A verification first compares it again, unless that volume has done so in the last 5 s.
- **Tests.** `TestBucketOnlyRuleKeepsSiteCopiesWhileTheBucketIsForeign`.
