# Open: with two sites, offline mode cannot sync its own tree

- **Found by** the tester `trecovery`, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md).
- **Symptom.** `sync` and `verify` failed at a cut-off site in offline mode, so no farm task ran there (B14).
- **Cause.** The other site can now rename an ancestor during the cut, so `sync` needed its tail from the bucket.
- **Tried.** Succeeding without the tail in offline mode gave a [wrong answer](offline_sync_misses_acknowledged_rename.md), and is undone. A cut-off site of three fails likewise.
- **Test.** The script, expected to fail.
