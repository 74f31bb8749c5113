# A retirement during a short outage of the bucket never writes its fence

- **Found by** an independent tester, a model. 1c2dda9 fails the script too.
- **Symptom.** van retires lon during a cut of their link, while the bucket is down for about 5 s. The command exits with 0 and no warning.
  lon then reaches the bucket, passes `sync` and serves a frame that van has replaced. Repeating the command does not help.
  docs/operations.md says that a retired site "stops serving once it reaches another site or the bucket" (O8).
- **Cause.** `putFence` in `internal/meta/replication/protocol/bucket_fence.go` tries once and only logs a failure. `retireSite` in `retire.go` returns before it for a site that is already retired.
- **Fix.** Each leader writes the fence of every retired site, until that succeeds.
- **Cost.** One bucket request per retired site and election.
- **Test.** `test/cases/scripts/retirement_misses_bucket_fence.py`. It has three sites, because with two a retirement [needs the bucket](../tail.md).
