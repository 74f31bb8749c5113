# A meta node with read errors kept failing its mounts

- **Found by** a tester, a model.
- **Symptom.** With EIO from one follower's disk, every read failed on the mounts that used it, and `status` had no problem (G16).
- **Cause.** Pebble ends the process on a corrupt block, but returns an I/O error to the reader. That became a final answer, and the mounts' probes read no table.
- **Fix.** A failed read of a table stops the node, with the cause in its log, so `status` lists it as down. Reads that are in progress fail as "unavailable",
  and their clients ask another node. The check is below Pebble, so it covers queries, watches, chunk checks and the leader's reads alike.
- **Test.** The script.
- **Cost.** One failed read stops a node that might have served other keys.
