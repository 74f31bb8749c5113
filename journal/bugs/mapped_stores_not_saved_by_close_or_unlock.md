# Close and unlock skipped mapped stores

- **Found by:** an independent tester, a model.
- **Symptom:** Half of the locked increments were lost beside an idle creator.
- **Cause:** A process without a `write` counted as unrelated, and an overwrite never ended.
- **Fix:** A store counts for every handle that can be mapped, until a save covers it.
- **Test:** `test/cases/scripts/mapped_stores_not_saved_by_close_or_unlock.py`.
- **Cost:** The close of an idle `O_RDWR` descriptor can publish another's stores.
- **Reproduced since:** [An idle close publishes another process's stores](idle_close_publishes_mapped_stores.md).
