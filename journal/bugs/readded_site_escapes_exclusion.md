# A site that was added again escaped its exclusion

- **Found by:** an independent tester, a model.
- **Symptom:** A retired site returned under its name and read 13 of 13 excluded frames.
- **Cause:** The policy is stored with the site table of its time, so the name kept the retired ID.
- **Fix:** The record that adds the site also stores the policy with the new table. So does the raise to cluster version 4, for sites that were added
  earlier. Below that version `site add` refuses a name that a residency rule uses. The script accepted any failure of `site add`, and passed twice
  because the new site had crashed; it now requires success.
- **Test:** `test/cases/scripts/readded_site_escapes_exclusion.py`, `TestRulesApplyToASiteThatIsAddedAgain`.
- **Cost:** A new policy revision.
- **Review of the changed test.** A model that did not write it: stricter.
