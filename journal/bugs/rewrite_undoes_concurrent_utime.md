# A rewrite undid a concurrent `utime`

- **Found by:** a tester, a model, by reading.
- **Symptom:** A file got its earlier modification time back if a rename, an append or a log's compaction was committing its bytes again meanwhile.
- **Cause:** That commit carried the time that the client had read, and only a new version makes it conflict.
- **Fix:** It asks the owner to keep the present time.
- **Cost:** A field of `CommitFile`, at cluster version 4.
- **Test:** `TestRewriteKeepsAConcurrentModifyTime`.
