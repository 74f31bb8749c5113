# A hedged save left an unlisted copy

- **Found by:** a model, while diagnosing one failure of `TestMetadataWithoutChunks` under extreme load, in which a chunk was never deleted.
- **Symptom:** A slow location stores a chunk after the save has gone on to another. By the code, that copy takes space until the writer's lease has
  ended and a sweep has run, or in the bucket until the chunk is released or has another copy dropped. No data is lost. That this caused the test's failure is likely, but not shown.
- **Cause:** The commit lists only the first location that answered, and placement drops only listed copies.
- **Fix:** The commit names the locations that the save abandoned, or every allowed one if it sent the chunk to a second volume. Its record drops
  the chunk from them. That raises the chunk's generation, so the deletion spares a copy that placement makes, and a sweep takes one that arrives late.
- **Test:** `test/cases/scripts/hedged_save_leaves_an_unlisted_copy.py`, `TestCommitDropsAbandonedCopies`.
- **Cost:** One field at cluster version 4, and one deletion per abandoned location.
- **Not covered:** A location that a clone has abandoned.
