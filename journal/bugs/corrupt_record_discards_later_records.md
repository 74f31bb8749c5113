# A corrupt record discarded the later ones after a crash

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** After SIGKILL and one flipped bit on each of two volumes, frames with two intact copies gave EIO.
- **Cause:** Replay took the first record that failed its checksum for the torn end of the segment.
- **Fix:** Replay erases that record and searches the next 8 MiB for an intact one. Rebalancing or the audit restores the erased copy.
- **Test:** `test/cases/scripts/corrupt_record_discards_later_records.py`, `TestReplayContinuesAfterACorruptRecord`.
- **Cost:** Intact records of an unacknowledged write may be indexed; a sweep deletes them.
