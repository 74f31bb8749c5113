# A background save replaced a later save

- **Found by:** a tester of the mount, a model.
- **Symptom:** Without a fault, stores that followed a close replaced the confirmed overwrite of the next task, in 5 of 5 runs.
- **Cause:** A save without a caller moved to newer bases during its first second.
- **Fix:** It replaces only the version that it first sees.
- **Cost:** It becomes a failed save if an earlier save of another site has not arrived by then.
- **Not covered:** A later save that arrives between `munmap` and that first read, for which the kernel does not wait.
- **Tests:** `TestBackgroundSaveReplacesNoLaterSave`, `test/cases/scripts/background_save_replaces_later_save.py`.
