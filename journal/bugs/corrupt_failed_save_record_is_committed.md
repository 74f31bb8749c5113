# A corrupt record of a failed save was committed

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** One flipped bit made the retry of `beauty.1001.exr` create `beauty.1003.exr`.
- **Cause:** Only the data file had a checksum.
- **Fix:** The record ends with a CRC-32C. A corrupt one is listed, and never retried. Records of earlier releases have none and are still read.
- **Test:** `test/cases/scripts/corrupt_failed_save_record_is_committed.py`, `TestNoFlippedBitChangesARecord`.
- **Cost:** One field, which earlier releases ignore.
