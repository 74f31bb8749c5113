# A site's recovery forgot its pins

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** After a site had recovered on empty meta disks, it no longer fetched the new versions of a pinned tree, which gave EIO during a cut.
- **Cause:** Pins were a site-local value, which no other site had.
- **Fix:** From cluster version 4 each change puts the site's pins into its stream. Earlier pins [follow the upgrade](upgrade_forgets_pins.md).
- **Test:** `test/cases/scripts/site_recovery_forgets_pins.py`.
- **Cost:** A new effect and table. Each change sends the site's whole list to every site.
- **Not covered:** A pin waits for no second site, so one that is set during a cut is lost with the meta disks.
