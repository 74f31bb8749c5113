# Rebalancing emptied a foreign volume

- **Found by:** an independent tester, a model.
- **Symptom:** A volume on another cluster's disk moved a quarter of its chunks away.
- **Cause:** The deletion after a move skipped the check of the stamp.
- **Fix:** Moves, conversions and handovers pass the same check as sweeps. A volume with a foreign stamp refuses every call but `ReadStamp`, so it
  takes and confirms no copy. It knows that at its start from the cluster ID in the stamp, or for an older stamp from the first answer of its meta
  nodes.
- **Test:** `test/cases/scripts/foreign_volume_is_emptied.py`, `TestWrongDisksNeitherServeNorDelete`.
- **Cost:** One read barrier per moved copy. A drain does not end while the site deletes nothing.
