# A partial overwrite counts a corrupt copy of a chunk that it reuses (open for the bucket)

- **Found by** a tester, a model, as a lead.
- **Symptom.** With a flipped bit in the other location's copy of a chunk, an overwrite of the file's first bytes passed `fsync` and `close`.
  After the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** The save confirmed that each reused chunk exists, and did not checksum it.
- **Fix.** The sites that hold a reused chunk read it from their own disks, and the save uploads it again if too few copies are intact
  (`fsclient/reusedchunks.go`). An open skips the chunks that it has stored or verified, and a client those that it verified in the last hour.
- **Tried and undone.** Downloading the bucket's copies fixed that case too, but a change of one byte then moved the whole file, which
  `TestChangingOneByteOfTenGigabytesMovesOneChunk` forbids. S3 computes a checksum only for a new object, so the alternative is a temporary copy of
  each. Until [the periodic audit](periodic_audit_ignores_corrupt_object.md) finds it, a corrupt object therefore still counts.
- **Test.** `test/cases/scripts/overwrite_reuses_corrupt_site_copy.py`. `overwrite_reuses_corrupt_chunk.py` is expected to fail.
- **Cost.** The first partial overwrite of a file reads all of it from the disks of each site that holds it. Not measured.
- **Not covered.** An append and a rename keep a file's earlier chunks without reading them.
