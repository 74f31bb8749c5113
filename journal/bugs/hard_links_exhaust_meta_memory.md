# Hard links exhausted the meta nodes' memory

- **Found by:** an independent tester, a model.
- **Symptom:** 3,000 links at depth 1,002 took the leaders past 1 GiB.
- **Cause:** Rules, placement and the authorizer built every path of a file at once.
- **Fix:** Rules are matched by directory scope, once per ancestor, and the other users read one path at a time. The script's peak is now 377 MiB.
- **Test:** `test/cases/scripts/hard_links_exhaust_meta_memory.py`.
- **Cost:** A save of a file whose paths exceed 52 MiB fails with EFBIG. Above 64 MiB it failed before.
