# A background save replaced a later save

- **Found by:** a tester of the mount, a model.
- **Symptom:** Without a fault, stores that followed a close replaced the confirmed overwrite of the next task, in 5 of 5 runs.
- **Cause:** A save without a caller moved to newer bases during its first second.
- **Fix:** It replaces only the version that it first sees.
- **Cost:** It becomes a failed save if an earlier save of another site has not arrived by then.
- **Follow-up:** [A later save could precede that first read](late_background_save_replaces_later_save.md).
- **Tests:** `TestBackgroundSaveReplacesNoLaterSave`, `test/cases/scripts/background_save_replaces_later_save.py`.
