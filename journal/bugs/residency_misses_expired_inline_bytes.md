# An excluded site kept the inline bytes of expired files

- **Found by** a tester, a model, as a lead.
- **Symptom.** `wait` returned for a new residency rule while the excluded site's Raft log had the bytes of a file that had expired before it (R12).
- **Cause.** The meta nodes erased their deleted data only if the scan found a small confined chunk, and no scan finds an expired file.
- **Fix.** A site that a new rule excludes always erases it.
- **Test.** `test/cases/scripts/residency_misses_expired_inline_bytes.py`.
- **Cost.** Each new residency rule compacts the databases of an excluded site's meta nodes, one at a time, and needs all of them, even for an empty tree.
