# An append counted a corrupt copy of an earlier chunk

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](overwrite_reuses_corrupt_chunk.md) left out. 1c2dda9 has it too.
- **Symptom.** After `fsync`, close and the loss of the writer's site, a read gave EIO (B10, G2).
- **Cause.** An append did not read the chunks that it keeps.
- **Fix.** It verifies them as a partial overwrite does, and first rewrites the version if one has too few intact copies.
- **Cost.** A mount's first append to a file in an hour has every holder read the whole file. A later one verifies the chunks that other opens have added,
  which takes one more round trip to a site, or four to the bucket. Inline chunks cost nothing. An append to a file with a lost chunk fails. Not measured.
- **Not covered.** A rename keeps the chunks without reading them.
- **Test.** `test/cases/scripts/append_keeps_corrupt_chunk.py`.
