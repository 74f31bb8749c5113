# A partial overwrite counted a corrupt copy of a chunk that it reuses

- **Found by** a tester, a model, as a lead.
- **Symptom.** With a flipped bit in the other location's copy of a chunk, an overwrite of the file's first bytes passed `fsync` and `close`.
  After the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** The save confirmed that each reused chunk exists, and did not checksum it.
- **Fix.** The sites that hold a reused chunk read it from their own disks, and the save uploads it again if too few copies are intact
  (`fsclient/reusedchunks.go`). The bucket copies its object to a temporary one, whose CRC32C must be that of the upload. If it reports none, or
  refuses the copy or its deletion, the object is downloaded. An open skips the chunks that it has stored or verified, and a client those that it
  verified in the last hour. A service that copies the stored checksum without computing it would defeat the comparison; only versitygw was tried.
- **Small objects** were [fixed later](overwrite_reuses_corrupt_small_chunks.md).
- **Test.** `test/cases/scripts/overwrite_reuses_corrupt_site_copy.py`, `overwrite_reuses_corrupt_chunk.py`,
  `TestVerificationAtHoldersDownloadsOnlySmallObjects`.
- **Cost.** The first partial overwrite of a file reads all of it from the disks of each site that holds it, and sends four requests for each of its
  objects, up to 32 objects at once. Not measured.
- **Not covered.** A rename keeps a file's earlier chunks without reading them. A relay, around a dead link to the bucket, downloads nothing.
- **Fixed since:** [An append counts a corrupt copy of an earlier chunk](append_keeps_corrupt_chunk.md).
