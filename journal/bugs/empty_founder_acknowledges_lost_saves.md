# An empty founding site acknowledged saves

- **Found by:** an independent tester, a model.
- **Symptom:** On new disks the only founder gave ENOENT, acknowledged an `fsync`, and discarded it when the added site answered.
- **Cause:** The new namespace had only the founders as members, so it was confirmed at once.
- **Fix:** Confirmation sends heartbeats to every configured site, and needs an answer that shows no further records. An empty namespace serves only
  once confirmed.
- **Test:** `test/cases/scripts/empty_founder_acknowledges_lost_saves.py`.
- **Cost:** A configured site that has never started keeps a new cluster from serving, and a restarted single site from deleting.
