# A power loss undid the latest changes to failed saves

- **Found by:** a tester of storage, a model.
- **Symptom:** After a power loss, a discarded save reappeared and replaced its file, and an automatic one had lost its bytes.
- **Cause:** The mount synced the files of a failed save, but no directory.
- **Fix:** It syncs the directory after each `mkdir`, rename and removal there.
- **Cost:** Four more syncs of the cache disk for each failed save and killed writer, and one for each later change.
- **Test:** `test/cases/scripts/power_loss_reverts_failed_saves.py`.
