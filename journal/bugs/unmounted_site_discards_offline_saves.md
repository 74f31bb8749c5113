# Open: offline saves cannot join a forked stream

- **Found by:** the tester `recovery and outage fixes`, a model.
- **Symptom:** After one start with its meta and volume disks unmounted, a site with offline saves does not serve on its real disks. It now [keeps the
  saves](forked_site_discards_offline_saves.md), but the operator must give up either them or the other sites.
- **Cause:** The empty site recovered from its peer and emitted other records at the positions of the saves.
- **Fix:** None was built. No reachable store distinguishes that start from the loss of all disks, after which a site must recover by itself. So the
  saves must be committed again on the other branch, with new inode IDs and a rule for conflicts.
- **Test:** `test/cases/scripts/unmounted_site_discards_offline_saves.py`, expected to fail.
