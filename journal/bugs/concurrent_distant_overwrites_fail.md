# Concurrent overwrites from a distant site failed

- **Found by** an independent tester, a model.
- **Symptom.** Of 200 clients that each overwrote one file of a site 250 ms away, 122 failed after 28 s (G12, G16).
- **Cause.** A commit is conditional on the version that its client last saw, so one succeeded per round trip.
- **Fix.** The condition exists so that a delayed send replaces no save that began after its caller gave up. A base version shows that the caller
  still waited after that version's commit, so a save that the owner had refused before then is not a later one. The leader moves an overwrite's base
  past the versions of such saves, and refuses an outdated overwrite without waiting for its turn. The 200 saves take 2.9 s. No clock is involved.
- **Tests.** The script, `TestConcurrentDistantOverwritesShareRoundTrips`, `TestDelayedOverwriteReplacesOnlySavesThatBeganBeforeItsBase`
  and `TestMergeReplacesOnlyTheVersionThatItObserved`. Every simulated seed now checks that a failed save replaces no later one.
- **Cost.** A field of `CommitFile`, at cluster version 4. A merge of locked ranges is computed from its base, so those of one file still commit once per round trip.
