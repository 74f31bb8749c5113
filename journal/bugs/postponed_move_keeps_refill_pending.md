# A postponed move kept a refill pending

- **Found by:** an independent tester, a model.
- **Symptom:** A stripe had fragments on two spares, of which one was busy. After any restart of a volume, `status --check` and `wait` failed until that spare was idle, or for six hours.
- **Cause:** The idle spare sent its fragment, and could not delete its copy because the other holder still lacked its own. That error made each of its passes incomplete.
- **Fix:** A deletion that waits only for fragments which other volumes have, and will send, leaves the pass complete. The copy is kept, and the pass is repeated as before.
- **Test:** `TestPostponedMoveDoesNotKeepTheRefillOfAnotherSparePending`.
