# export made setuid files of the caller

- **Found by:** an independent tester, a model.
- **Symptom:** Alice's export of Bob's setuid program ran as Alice.
- **Cause:** The copy ignored EPERM from `lchown`, and then set the whole mode.
- **Fix:** It retries with the group alone, and keeps each bit only if the owner or group was kept. A repeated export replaces an unsafe copy.
- **Test:** `test/cases/scripts/export_makes_setuid_files_of_the_caller.py`.
- **Cost:** None.
