# The periodic audit verified no checksum

- **Found by** a model, by reading, while fixing [drops](drop_deletes_the_last_intact_copy.md).
- **Symptom.** A corrupt object stayed listed through nine audits, so its file had one intact copy (R4).
- **Cause.** The audit read one byte of each object. Volumes scrub their copies, but nothing read the bucket's.
- **Fix.** It downloads and checksums each object whose chunk has only one other location, as repair traffic, and uploads a corrupt one again.
  The first audit on new meta disks does not.
- **Test.** `test/cases/scripts/periodic_audit_ignores_corrupt_object.py`.
- **Cost.** Those objects are downloaded once per `audit_interval`, which a cloud bucket charges for. One field of `PlacementTask`.
