# Another user cancelled a failed save

- **Found by:** an independent tester, a model.
- **Symptom:** Bob's `unlink` of a name that did not exist yet ended the retries of Alice's save in a sticky directory.
- **Cause:** The mount checked only write access to the directory.
- **Fix:** In a sticky directory only root, the directory's owner or the writer ends them.
- **Test:** `test/cases/scripts/other_user_cancels_failed_save_in_sticky_directory.py`.
- **Cost:** None.
