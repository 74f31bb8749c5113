# An election resumed the archive after the bucket had lost objects

- **Found by** an independent tester, a model, who emptied the bucket, ran `fsck` and killed the meta leaders. 846fced has no archive.
- **Symptom.** Within 10 s, the eight files that had been waiting lost their site copies, although five archived ones were still missing.
- **Cause.** The stop depended on the leader's sample of problems, which is in memory. An outage of the bucket also replaced the errors in it.
- **Fix.** The placement checkpoint records the loss, and those of other sites. It is cleared once no audit is pending, since that of a lost chunk is retried until it succeeds.
- **Tests.** `TestBucketOnlyRuleTrustsOnlyVerifiedObjects`.
