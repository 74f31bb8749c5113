# A log conflicted with its own periodic save

- **Found by:** an independent tester, a model.
- **Symptom:** A cut lost the answer to a periodic save. The log's failed close could then never be retried, and held back a frame.
- **Cause:** Only the open file knew of the save in doubt, so the retry took its version for another writer's.
- **Fix:** The failed save stores the save in doubt that it includes. A retry first asks the owner for that outcome, and takes a committed version as
  its base. Comparing version IDs at the local site was dropped: that version may not have arrived there.
- **Test:** `test/cases/scripts/log_conflicts_with_own_periodic_save.py`.
- **Cost:** One optional field in the record of a failed save, and one round trip in its retry.
