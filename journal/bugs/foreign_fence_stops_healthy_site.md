# Another cluster's fence stops a healthy site

- **Found by** an independent tester, a model. 739bc0e introduced it: e6e978b passes. 1c2dda9 was not run.
- **Symptom.** A cluster that retired its site 2 under 0.1.0 is upgraded, and has another cluster's bucket configured for 5 s. It writes `archive-v1/2/retired/stream-.by-1` there.
  At the next cut of 6 s, site 2 of the bucket's cluster stops serving, also after the cut (G6, G16). A restart of the meta nodes ends that, but the fence stays.
  docs/bucket.md says "Volumes upload nothing to a bucket with the stamp of another cluster".
- **Cause.** `writeMissingFences` (`internal/meta/replication/protocol/bucket_fence.go`) writes fences for old retirements too. Those of 0.1.0 have no stream ID, and `ListFenceWriters`
  (`internal/meta/archive/retirement.go`) accepts such a fence for any stream. `PutArchiveObject` (`internal/volume/archive_store.go`) skips `admitBucket` for an empty object.
- **Fix.** `writeMissingFences` skips a site without a stream ID. Only its retirement writes such a fence, in one attempt.
- **Test.** `test/cases/scripts/foreign_fence_stops_healthy_site.py`.
