# The Go client's Sync succeeded without an earlier append

- **Found by:** an independent tester, a model.
- **Symptom:** An append failed in a cut, and another site renamed the file. The next Sync and Close returned nil, and the file lacked the first
  append.
- **Cause:** The retry was refused as a conflict, which does not stop a later append. The mount reports that through `CheckFailedAppends`; the Go
  client never asked.
- **Fix:** Sync and Close make the same check. A retry by inode, without the name's condition, was dropped: the manual promises a conflict after a
  rename.
- **Test:** `test/cases/scripts/go_sync_omits_earlier_append.py`.
- **Cost:** The later append is saved although its Sync fails, as on a mount.
