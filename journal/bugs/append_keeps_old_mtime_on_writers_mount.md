# Appends left the modification time unchanged

- **Found by:** an independent tester, a model.
- **Symptom:** The writer's mount showed the time of the open.
- **Cause:** A direct write did not update the kernel's time, and the kernel ignored the mount's.
- **Fix:** The mount owns the times.
- **Test:** `test/cases/scripts/append_keeps_old_mtime_on_writers_mount.py`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
