# A hung disk blocked reads

- **Found by:** an independent tester, a model.
- **Symptom:** 4 and 9 of 15 reads had no result after 60 s, and `status` showed no problem.
- **Cause:** Only a running commit marked a disk as stalled.
- **Fix:** Reads of the store, its index and the cache, and writes to the cache, count too. After 15 s the volume fails its heartbeats with the cause,
  so calls that wait for every volume end, `status` names it, and `repair_delay` applies.
- **Test:** `test/cases/scripts/stalled_volume_disk_blocks_reads.py`.
- **Cost:** A volume whose disk needs more than 15 s for an operation counts as down meanwhile.
