# A failed retirement fenced a healthy site

- **Found by:** an independent tester, a model.
- **Symptom:** With swapped arguments, a cut-off heir fenced a site that all others reached.
- **Cause:** Only the view of the heir counted, and the fence preceded every other check.
- **Fix:** Without `--force`, every other site must be connected and must not hear the target. Each error after the fence names it. Probing the target
  from the administrator's machine was considered and dropped: that machine may be on either side of a cut.
- **Test:** `test/cases/scripts/failed_retire_fences_healthy_site.py`.
- **Cost:** Retiring several lost sites needs `--force`.
