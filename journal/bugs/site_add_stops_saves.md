# Adding the second site stopped saves

- **Found by:** an independent tester, a model.
- **Symptom:** Saves failed until the new site had copied the namespace.
- **Cause:** The archive stopped counting when the addition committed.
- **Fix:** From cluster version 4 it suffices until the first site admits the second. That site must ask for the first one's position before it serves. The first
  answers once it has nearly caught up, after a commit that ends the use of the archive. So a serving site has every save that only the archive had.
  A first site that may lack a part of its archive does not answer, and a site that has never served is no heir without `--restored` and `--force`.
- **Test:** `test/cases/scripts/site_add_stops_saves.py`, `first_site_is_lost_during_site_add.py`.
- **Cost:** A first site that is lost during the copy needs `site rebuild`. After that, or any recovery, its saves wait for the new site, because the lost state may have admitted it.
- **Review of the changed test.** A model that did not write it: stricter. It waits for the addition instead of for 3 s, so it cannot miss its trigger.
