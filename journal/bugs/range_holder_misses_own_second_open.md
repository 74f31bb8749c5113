# A range lock's holder missed its write through a second open

- **Found by:** the tester of the clients, a model.
- **Symptom:** A holder wrote its range through a new open, and then read the old bytes through its locked descriptor, so an update was lost.
- **Cause:** A lookup selects a draft of the current version, whoever opens. After any other save that is not the holder's draft, which moved only at its next lock.
- **Fix:** An open by the holder or its descendant moves the holder's draft to the current version and shares it. A close or `fsync` moves the mount's
  other drafts that have a range lock, with their unsaved ranges on top.
- **Not covered:** An open that precedes the lock and has another version, or that of a process with locks in two drafts. The locked descriptor shows its writes only after its close or `fsync`.
- **Cost:** Such an open, close or `fsync` passes a barrier and drops the holder's cached pages.
- **Test:** `test/cases/scripts/range_holder_misses_own_second_open.py`. Its three cases fail without the fix.
- **Reproduced since:** [A locked descriptor misses the write of an earlier open](lock_misses_write_of_earlier_open.md).
