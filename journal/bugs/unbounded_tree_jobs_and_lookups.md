# Leads on the cost of one caller

- **Found by:** a tester, a model, as leads.
- **Symptom:** `cp` and `rm` jobs had no limit. Sixteen `stat` calls on a file of 262,144 chunks blocked a mount for 11 s. Neither was reproduced
  here.
- **Cause:** Jobs took no command slot. A lookup returns every chunk.
- **Fix:** Jobs now share the mount's 256 command slots. The lookups are unchanged: an open uses the chunks of its lookup, so that needs another round
  trip in the read path.
- **Test:** None.
- **Cost:** None.
