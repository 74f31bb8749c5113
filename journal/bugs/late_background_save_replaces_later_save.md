# A late background save replaced a later save

- **Found by:** a developer, a model, while fixing [the conflicts of such a save](background_save_replaces_later_save.md).
- **Symptom:** Stores that followed a close replaced a confirmed save that began after their `munmap`.
- **Cause:** The save replaced the first version that it read. It starts at RELEASE, for which no application waits.
- **Fix:** While no close is certain to follow, the mount reads the current version during a write or a writeback, for which `munmap` waits.
  A background save replaces only that version or its base.
- **Cost:** Such writers, and those that did not open by `open` or `openat`, spend up to a tenth of their time on these queries. A background save becomes a
  failed save if another version appears after the last query. On kernels whose writeback does not wait for the mount, that query can still follow `munmap`.
- **Tests:** `TestBackgroundSaveReplacesOnlyAnEarlierVersion`, `test/cases/scripts/late_background_save_replaces_later_save.py`.
