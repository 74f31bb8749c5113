# A write from outside the group kept setgid

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** Mode 2666 survived a write and a truncation, unlike on a local disk.
- **Cause:** The rule ignored the caller's groups.
- **Fix:** The bit also goes if the caller is not in the file's group.
- **Test:** `test/cases/scripts/write_keeps_setgid_without_group_execute.py`.
- **Cost:** None.
