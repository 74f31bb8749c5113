# Pre-sync ignored priorities under a backlog

- **Found by:** the tester `storage`, a model.
- **Symptom:** High and normal priority shared a link 1.2:1 instead of 4:1.
- **Cause:** All classes waited in arrival order for a volume's memory, which slow classes held while they waited for the link.
- **Fix:** That memory is granted by the link's own fair queue. The memory of `prefetch` and pins is still granted in arrival order.
- **Test:** `test/cases/scripts/presync_priority_is_ignored_under_backlog.py`.
- **Cost:** None measured.
- **Unexplained:** One full test run gave high 264, normal 142 and low 35 MiB, just under the script's 60%. Five runs with a time series, under heavy load, gave 76% throughout. The script is unchanged.
