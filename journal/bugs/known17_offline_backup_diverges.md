# Open: a snapshot from offline mode drains twice

- **Found by:** the tester `operator`, a model.
- **Symptom:** After an unannounced rollback, two sites list different instances of one version. Each listed instance exists.
- **Cause:** Deferred copies travel outside their record's hash, so no fork is detected.
- **Fix:** None was built. Draining only after every peer has answered would prevent it, but after a plain power loss one absent site would then leave
  all offline saves unprotected. A digest of the deferred copies in heartbeats would detect it, and needs a state transfer to repair it.
- **Test:** `test/cases/scripts/known17_offline_backup_diverges.py`, expected to fail.
