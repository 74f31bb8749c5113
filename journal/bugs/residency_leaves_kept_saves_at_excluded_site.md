# Failed saves kept bytes at an excluded site

- **Found by:** an independent tester, a model.
- **Symptom:** After `enforced`, a killed writer's chunk was still in the mount's cache directory.
- **Cause:** The purge covered only the chunk cache and early uploads.
- **Fix:** A failed save or a draft with an excluded path holds back the mount's revision, and `policy status` names that cause. Discarding them was
  considered and dropped: they may be the only copy.
- **Test:** `test/cases/scripts/residency_leaves_kept_saves_at_excluded_site.py`.
- **Cost:** Enforcement waits for `errors --discard`. The status does not name the mount.
