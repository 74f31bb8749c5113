# fsck downloaded confined bytes to an excluded site

- **Found by:** an independent tester, a model.
- **Symptom:** The site that ran `fsck` downloaded 16 MiB of a tree that excludes it.
- **Cause:** Verifying an object downloads it, and the request had no allowed set.
- **Fix:** An allowed site verifies those objects. If the rules allow no site, their existence is only confirmed.
- **Test:** `test/cases/scripts/fsck_downloads_confined_bytes_to_excluded_site.py`.
- **Cost:** That check needs an allowed site to be reachable.
