# A diverged meta directory kept excluded bytes

- **Found by:** a tester, a model, in the fix of [the exiting meta node](old_meta_disk_exits_after_site_recovery.md).
- **Symptom:** `wait` reported a residency rule as enforced while `group.diverged-TIME` at the excluded site had the inline bytes.
- **Cause:** Nothing deleted the directory that the node had moved away.
- **Fix:** The node deletes it as soon as it serves, also after a restart. The stamps have then accepted the namespace without its entries.
- **Test:** `test/cases/scripts/residency_misses_diverged_meta_directory.py`.
- **Cost:** None.
