# A corrupt archive stopped saves after an election

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](corrupt_archive_is_never_replaced.md) left out. 1c2dda9 has it too.
- **Symptom.** A save gave EIO after 28 s (G16, S18).
- **Cause.** A new leader cannot rule out that the segment has records which it lacks.
- **Fix.** It can if a voter has run since the namespace was confirmed, and the log has no fence of a later rebuild. It then starts a new log and checkpoint.
  After a restart of all voters the disks may be old ones, so the operator must still delete that object.
- **Test.** `test/cases/scripts/corrupt_archive_stops_saves_after_election.py`.
