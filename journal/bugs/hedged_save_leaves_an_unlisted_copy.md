# A hedged save leaves an unlisted copy (open)

- **Found by:** a model, while diagnosing one failure of `TestMetadataWithoutChunks` under extreme load, in which a chunk was never deleted.
- **Symptom:** A slow location stores a chunk after the save has gone on to another. By the code, that copy takes space until the writer's lease has
  ended and a sweep has run, or in the bucket until the chunk is released or has another copy dropped. No data is lost. That this caused the test's failure is likely, but not shown.
- **Cause:** The commit lists only the first location that answered, and placement drops only listed copies.
- **Fix:** None. Discarding at the abandoned location is unsafe: a hedged attempt of the same save, through another volume, may have counted that
  copy. A sweep cannot take it earlier, because a deferred copy of offline mode has the same stamp until it is listed. A deletion after the commit
  could remove the object that placement has just uploaded under the same key. Listing the copy, so that placement drops it, needs a new request.
- **Test:** `test/cases/scripts/hedged_save_leaves_an_unlisted_copy.py`, expected to fail.
