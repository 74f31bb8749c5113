# A renamed new file kept its old name on one mount

- **Found by:** a tester, a model.
- **Symptom:** That mount listed a name that no other had.
- **Cause:** An unnamed draft was shown although a later open had truncated it.
- **Fix:** Lookups, listings and exclusive creates skip such a draft.
- **Test:** `test/cases/scripts/renamed_new_file_stays_listed.py`.
- **Cost:** None.
