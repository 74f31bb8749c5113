# A partial overwrite counted a corrupt copy of a chunk that it reused

- **Found by** a tester, a model, as a lead.
- **Symptom.** With a flipped bit in each bucket object of a file, an overwrite of its first bytes passed `fsync` and `close`.
  After the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** The save confirmed that each reused chunk exists, and did not checksum it.
- **Fix.** Two locations read each reused chunk, sites before the bucket, and the save uploads again those that fail (`fsclient/reusedchunks.go`).
  An open skips the chunks that it has stored or verified, and a client those that it verified in the last hour.
- **Test.** `test/cases/scripts/overwrite_reuses_corrupt_chunk.py`.
- **Cost.** The first partial overwrite of a file reads all of it at each site that holds it. If that is one site, it also downloads the bucket's copy,
  so the close takes as long as that transfer. Not measured.
- **Not covered.** An append and a rename keep a file's earlier chunks without reading them. Corruption that follows a verification is left to the
  scrub and [the periodic audit](periodic_audit_ignores_corrupt_object.md).
