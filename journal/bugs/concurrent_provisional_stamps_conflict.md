# One of two readers of an unstamped bucket got HTTP 412

- **Found by:** an independent tester, a model. `TestLateDropKeepsANewerCopy` failed once in about 60 runs on a loaded machine.
- **Symptom:** A deletion from a bucket with chunks and no stamp failed, and was repeated later.
- **Cause:** Each reader of a missing stamp uploads a provisional one, on the condition that it is still absent. The loser returned the conflict.
- **Fix:** It reads the winner's stamp.
- **Test:** `TestConcurrentReadersOfAnUnstampedBucketAllGetAStamp`.
