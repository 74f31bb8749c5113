# A third lost disk of a striped site started no audit

- **Found by:** an independent tester, a model.
- **Symptom:** After two lost disks, a third, and then the other location, 11 and 13 of 20 files gave EIO.
- **Cause:** The first audit reset the count of changed volumes.
- **Fix:** That of [lost_instances_never_audited](lost_instances_never_audited.md).
- **Test:** `test/cases/scripts/lost_site_copies_are_not_audited.py`.
- **Cost:** The same.
