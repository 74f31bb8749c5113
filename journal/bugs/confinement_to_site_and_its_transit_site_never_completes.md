# Confinement to a site and its transit site never completed

- **Found by:** an independent tester, a model.
- **Symptom:** `wait` timed out, and the forbidden copy stayed.
- **Cause:** A plan used a transit site only if it already held the chunk.
- **Fix:** It gets new copies if fewer than two other existing locations are allowed. An outage alone still does not fill it, as
  `TestTransitSiteKeepsOnlyCopiesThatCannotMove` requires; `status` then reports the unprotected files.
- **Test:** `test/cases/scripts/confinement_to_site_and_its_transit_site_never_completes.py`.
- **Cost:** A transit site needs space for such files.
