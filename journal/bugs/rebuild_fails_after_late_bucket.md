# A late bucket made the rebuild fail

- **Found by:** an independent tester, a model.
- **Symptom:** New machines that could not reach the bucket served an empty namespace, and then refused the rebuilt one.
- **Cause:** That of [the replaced site](replaced_site_serves_empty_and_never_refills.md).
- **Fix:** An empty namespace waits for the stamps of the bucket and of half of the volumes. It stamps nothing until it serves. The tests of
  `internal/meta` now start stubs of their volumes.
- **Test:** `test/cases/scripts/rebuild_fails_after_late_bucket.py`, `TestWrongDisksNeitherServeNorDelete`.
- **Cost:** A new cluster needs its bucket to start.
