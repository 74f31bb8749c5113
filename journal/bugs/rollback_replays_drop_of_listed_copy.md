# A rolled-back site deleted a copy that the namespace listed

- **Found by** an independent tester, a model, from a failed seed of `TestTailRollbackSeeds` that had been taken for an error of the check. 846fced has it.
- **Symptom.** lon dropped an instance and later fetched it again. Its machines then returned to a snapshot from before the drop. After the recovery `status` and `wait` passed,
  but lon lacked the instance until `fsck` or the weekly audit. The loss of the other location would have lost the file.
- **Cause.** Only its newer stamp protected a listed copy from an earlier drop. The snapshot's copy had the old stamp. The audit after the recovery accepted it, and the recovered drop then deleted it.
- **Fix.** The collector skips the drop of a copy that is listed at its site again. That costs one lookup of the chunk for each drop at that site.
- **Test.** The script, `TestQueuedDropSparesACopyThatIsListedAgain`, and the simulation's check of deletions, which has no exemption again.
