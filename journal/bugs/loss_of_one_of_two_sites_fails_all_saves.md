# With two sites and a bucket, the loss of one site fails every save (open)

- **Found by** the tester `meta`, a model.
- **Symptom.** With one of two sites down, each close, fsync and rename at the other gives EIO, even in its own directories (G16).
- **Cause.** A record is durable once a second site has it. The [archive](../bucket-archive.md) in the bucket stands in for one only in a cluster of one site.
- **Fix.** None. The survivor could archive the records that its peer lacks, but an acknowledgement then binds everything that reads a lost site's stream,
  all of which asks only the peers today. Without each of these, the loss of the survivor would lose acknowledged saves, which is worse than this error:
  - A retirement must fence the lost site in the bucket, and adopt its archived records. Both sides of a cut reach the bucket, so both may be writing.
  - A recovery on restored or empty disks must read the archive before it emits a record at those positions.
  - The archived records depend on the peer's, including ones that a restored peer has lost, and `sync` assumes that a second site has each durable rename.
  - Inline bytes that a rule excludes from the bucket have no second location, so those saves must still fail.

  The simulation has no model of the archive, so none of that could be checked under faults. [Adding a second site](site_add_stops_saves.md) needs the same mechanism.
- **Test.** The script, expected to fail.
