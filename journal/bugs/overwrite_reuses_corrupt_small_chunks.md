# A partial overwrite verified only 8 small objects

- **Found by** the model that fixed [the case of large chunks](overwrite_reuses_corrupt_chunk.md).
- **Symptom.** A sparse file whose objects were corrupt passed an overwrite's close, and was lost with its site's volumes (B10, G2).
- **Cause.** A save downloaded at most 8 objects under 8 KiB, to limit its traffic, and counted the others unread.
- **Fix.** It downloads all of them. Without a rule, such chunks beyond a file's first 4 MiB prefer a site, which verifies them without a transfer.
- **Test.** `test/cases/scripts/overwrite_reuses_corrupt_small_chunks.py`.
- **Cost.** Under 8 KiB for each such object, once an hour: 15 MB for a sparse 10 GiB file with 2,552 of them.
- **Restored test.** `TestChangingOneByteOfTenGigabytesMovesOneChunk` first cut the bucket off, and then allowed 6 KiB for each of up to 128 small objects.
  A model that wrote neither change restored the test of 1c2dda9: the preference for a site makes the allowance unnecessary. In 16 runs on 3 cores, 12 of them
  beside three other clusters, at most one small object was in the bucket, and the change moved 4.43 to 4.51 MB of the permitted 5.24 MB.
  About 120 such objects would exceed the limit; they arise only if the other site is late or down while the file is written.
