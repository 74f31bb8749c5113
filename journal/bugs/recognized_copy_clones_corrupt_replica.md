# A clone shared the corruption of its source

- **Found by:** an independent tester, a model.
- **Symptom:** Good bytes written with `write` became a `CopyObject` of an object with a flipped bit, and were lost with the writer's site.
- **Cause:** Neither a link of a record nor a copy of an object read its source.
- **Fix:** A volume verifies a record before it links it. `CopyObject` is asked for a CRC32C, which must equal the one that the service stored with
  the source. If it reports none, the clone is downloaded and verified. After a mismatch the mount uploads. A service that copies the stored checksum
  without computing it would defeat the comparison; only versitygw was tried.
- **Test:** `test/cases/scripts/recognized_copy_clones_corrupt_replica.py`, `TestCloneOfCorruptRecordsFails`.
- **Cost:** A link reads its chunk from each holder's disk. A clone in the bucket has one more HEAD request.
