# `site add` waited for a site that was only planned

- **Found by:** a tester, a model, in the fix of [the empty founder](empty_founder_acknowledges_lost_saves.md).
- **Symptom:** With two new sites configured and one started, `site add` did not return, and saves failed.
- **Cause:** A recovery waited for every configured site that the namespace lacked, even after copying a serving peer's state.
- **Fix:** A connected member that has records and is not recovering answers for those sites. The stamps still stop a recovery that lacks a site.
- **Test:** `test/cases/scripts/site_add_waits_for_planned_site.py`.
- **Cost:** None.
