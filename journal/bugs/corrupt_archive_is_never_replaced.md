# Nothing replaced a corrupt object of the archive

- **Found by** the tester of stripes and the bucket, a model.
- **Symptom.** With a flipped bit in a page or a segment, `fsck` passed and `site rebuild` failed. An undecodable last segment stopped all saves (S18, O15).
- **Cause.** The leader only counts the archive's objects, and `fsck` ignored them.
- **Fix.** `fsck` of the whole namespace writes a new checkpoint, which costs as much as reading the old one and needs no checksum of each kind of
  object. A leader that cannot decode the last segment that it has itself confirmed starts a new log.
- **Test.** `test/cases/scripts/corrupt_archive_is_never_replaced.py`.
- **Cost.** On the only site, that `fsck` uploads the namespace.
- **Not covered.** After a restart of all voters, the leader cannot rule out that an undecodable last segment has records which it lacks. Saves then fail until an operator deletes that object.
- **Reproduced since:** [A corrupt archive stops saves after an election](corrupt_archive_stops_saves_after_election.md).
