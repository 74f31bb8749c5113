# wait ignored a rule that matched only deleted files

- **Found by:** a tester, a model, as a lead.
- **Symptom:** `wait` on the parent of a deleted, confined tree returned while the excluded site had its bytes.
- **Cause:** Only a live file or directory made `wait` check enforcement.
- **Fix:** If the survey finds none, and a residency rule can match in the tree, it also reads the deleted files.
- **Test:** `test/cases/scripts/wait_ignores_residency_of_deleted_files.py`.
- **Cost:** Such a survey reads the list of retained versions.
