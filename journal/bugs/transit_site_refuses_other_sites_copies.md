# A save did not use another site's transit site

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** With the only other full site down, a close gave EIO although a transit site was reachable.
- **Cause:** Other sites' transit sites were never candidates.
- **Fix:** They are the last candidates that can store.
- **Test:** `test/cases/scripts/transit_site_refuses_other_sites_copies.py`.
- **Cost:** A transit site may hold other sites' saves during an outage.
