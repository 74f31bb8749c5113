# Open: with two sites, offline mode cannot sync its own tree

- **Found by** an independent tester, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md). 846fced has it.
- **Symptom.** `sync` and `verify` failed at a cut-off site in offline mode, so no farm task ran there (B14).
- **Cause.** The other site could rename an ancestor during the cut, so `sync` needed its tail from the bucket.
- **Rejected.** Merely succeeding without the tail gave a [wrong answer](offline_sync_misses_acknowledged_rename.md).
- **No fix.** It was absent while there was no tail. The other site cannot tell whether this one is down or cut off, so either its rename fails or this `sync` does. A cut-off site of three fails likewise.
- **Test.** The script, expected to fail.
