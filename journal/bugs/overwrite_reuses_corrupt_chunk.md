# A partial overwrite counted a corrupt copy of a chunk that it reuses (open for many small objects)

- **Found by** a tester, a model, as a lead.
- **Symptom.** With a flipped bit in the other location's copy of a chunk, an overwrite of the file's first bytes passed `fsync` and `close`.
  After the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** The save confirmed that each reused chunk exists, and did not checksum it.
- **Fix.** The sites that hold a reused chunk read it from their own disks, and the save uploads it again if too few copies are intact
  (`fsclient/reusedchunks.go`). The bucket copies its object to a temporary one, whose CRC32C must be that of the upload. If it reports none, or
  refuses the copy or its deletion, the object is downloaded. An open skips the chunks that it has stored or verified, and a client those that it
  verified in the last hour. A service that copies the stored checksum without computing it would defeat the comparison; only versitygw was tried.
- **Open.** A save verifies at most 8 objects under 8 KiB, by download. `TestChangingOneByteOfTenGigabytesMovesOneChunk` has 2,552 chunks of 4 KiB,
  a varying part of them in the bucket, and had 0.3 to 0.6 MB to spare. Downloading all objects failed it. The four requests of a copy are, by estimate, no smaller than
  such a chunk, so no check of each object fits. Without a rule, such chunks beyond a file's first 4 MiB now prefer a site.
- **Test.** `test/cases/scripts/overwrite_reuses_corrupt_site_copy.py`, `overwrite_reuses_corrupt_chunk.py`,
  `TestVerificationAtHoldersDownloadsOnlySmallObjects`. `overwrite_reuses_corrupt_small_chunks.py` is expected to fail.
- **Cost.** The first partial overwrite of a file reads all of it from the disks of each site that holds it, and sends four requests for each of its
  objects, up to 32 objects at once. Not measured.
- **Not covered.** An append and a rename keep a file's earlier chunks without reading them. A relay, around a dead link to the bucket, downloads nothing.
