# A drop deleted the last intact copy

- **Found by:** an independent tester, a model.
- **Symptom:** With a flipped bit at both remaining locations, `evict_origin` deleted the intact copy.
- **Cause:** Confirmation looked only at an index and at an object's last byte.
- **Fix:** Two remaining locations read and checksum their copies first. Volumes repair what they find corrupt, and the owner uploads a corrupt object
  again. An owner that residency excludes has an allowed site download the objects. Changes of owner got their own queue, so that they do not wait
  behind these reads. [A partial overwrite](overwrite_reuses_corrupt_chunk.md) and
  [the weekly audit](periodic_audit_ignores_corrupt_object.md) had the same mistake.
- **Test:** `test/cases/scripts/drop_deletes_the_last_intact_copy.py`, `TestDropWaitsWhileARemainingCopyIsCorrupt`,
  `TestVerificationThroughAnotherSiteDownloadsNothingHere`.
- **Cost:** Each drop reads every remaining copy, downloads the bucket's as repair traffic, and takes one more round trip. The rate of drops was not
  measured again.
