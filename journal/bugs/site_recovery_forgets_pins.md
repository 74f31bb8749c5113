# A site's recovery forgets its pins (open)

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** After a site had recovered on empty meta disks, it no longer fetched the new versions of a pinned tree, which gave EIO during a cut.
- **Cause:** Pins are a site-local value, which no other site has.
- **Fix:** Not tried. Pins need a replicated table and effect, under a cluster version.
- **Test:** `test/cases/scripts/site_recovery_forgets_pins.py`, expected to fail.
