# With two sites, offline mode could not sync its own tree

- **Found by** the tester `trecovery`, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md).
- **Symptom.** `sync` and `verify` failed at a cut-off site in offline mode, so no farm task ran there (B14).
- **Cause.** The other site can now rename an ancestor during the cut, so `sync` needed its tail from the bucket.
- **Fix.** In offline mode it succeeds without the tail, and names the unreachable site, as before. Otherwise it still fails, as with three sites; such a site cannot save either.
- **Test.** The script.
