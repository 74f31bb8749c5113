# An open descriptor fetched bytes after enforcement

- **Found by:** an independent tester, a model.
- **Symptom:** After `wait` returned, a descriptor at an excluded site read 8 MiB, which stayed in the mount's cache.
- **Cause:** A descriptor held enforcement back only if it pinned a dropped instance.
- **Fix:** A mount reports a revision as purged only after a purge with no excluded file open. The purge also clears the memory cache.
- **Test:** `test/cases/scripts/residency_open_descriptor_fetches_after_enforced.py`.
- **Cost:** `wait` blocks until the close. Each policy revision costs a client three barriers and, where a rule excludes its site, a query per open
  file.
- **A second case:** An open whose lookup preceded the rule could complete after the purge. It now asks again:
  `TestOpenThatOverlapsAPurgeObeysTheNewRule`.
