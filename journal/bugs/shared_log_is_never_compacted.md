# A log that several mounts append to was never compacted

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** Past 1 MiB, 300 appends left 315 chunks. By the code, appends failed at 524,288 chunks.
- **Cause:** Only a live file's sole writer compacted it, by a rewrite, which loses to every concurrent append.
- **Fix:** An append that sees a run of 32 to 64 small chunks uploads them as one, and its commit names both. The owner ignores a merge whose chunks
  are no longer current, so it adds no version and fails no append. An appender whose content may be merged pins its version and all later ones.
- **Test:** `test/cases/scripts/shared_log_is_never_compacted.py`, `TestAppendersOfOneLogMergeItsChunks`, `TestAppendMergesOnlyTheChunksThatItNames`.
- **Cost:** Two additions to cluster version 4. Such an append takes up to a tenth of `save_timeout` longer. In `TestMergesBoundTheChunksAndUploadsOfALog`,
  60 MB of 100-byte lines have at most 56 chunks, and each byte is merged 13 times. An appender's pin keeps the replaced chunks until it closes.
