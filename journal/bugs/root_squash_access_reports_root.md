# `access(2)` reports root's rights on a root-squash mount

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** `test -w` succeeds for root where the write then fails.
- **Cause:** With `default_permissions` the kernel answers `access(2)` itself, and lets root pass.
- **Fix:** Open. The kernel sends no request for a cached directory, so the mount cannot refuse. Without `default_permissions` the kernel would not check
  search permission on cached paths, for any user.
- **Test:** `test/cases/scripts/root_squash_access_reports_root.py`, which is expected to fail.
- **Cost:** None.
