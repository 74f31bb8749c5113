# Leads on the cost of one caller

- **Found by:** a tester, a model, as leads.
- **Symptom:** `cp` and `rm` jobs had no limit. Sixteen `stat` calls on a file of 262,144 chunks blocked a mount for 11 s. Neither was reproduced
  here.
- **Cause:** Jobs took no command slot. A lookup returns every chunk.
- **Fix:** Jobs now share the mount's 256 command slots. A lookup of a file with over 4,096 chunks returns only their sector count, which a meta node
  computes once per version, and an open reads the chunks.
- **Test:** `TestLookupOmitsALongChunkListAndOpenReadsIt`. The jobs have none, and the time of `stat` was not measured again.
- **Cost:** One more query to open such a file.
