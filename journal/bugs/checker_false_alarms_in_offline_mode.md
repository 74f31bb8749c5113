# The checker raised two false alarms for a destroyed offline site

- **Found by** a tester, a model. Each failed `TestPromisesHoldInOfflineMode` in 1 of 12 runs.
- **Checked by** a tester, a model. It judged the second fix justified, and the first slightly weaker but limited to such stages.

| Alarm | Cause | Fix | Test |
| --- | --- | --- | --- |
| P7: content under `staged-*.tmp` | The site's surviving records can end between a stage's link and its rename | That name is allowed only for a stage that was acknowledged offline by a site that lost its state. Such a version must then have at most one name, which nothing checked before | `TestOnlyAnUnprotectedStageMayEndUnderItsTemporaryName` |
| Locks were not linearizable | Of several chained offline updates, only the last counted as surviving | `Previous` is followed from every surviving version | `TestOfflineUpdatesSurviveAsAChain` |
