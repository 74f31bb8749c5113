# A range lock survived its close in an outage

- **Found by:** an independent tester, a model.
- **Symptom:** A lock that a close in a cut had released blocked other sites once its process locked another range.
- **Cause:** The new lock overwrote the table entry that was repeating the unlock. Partial unlocks were never repeated.
- **Fix:** Each holder has unsettled ranges, where the owner may have more than the application holds: after any unlock, or a request in doubt. They
  are settled before the holder's next request, and by a timer. A lock whose move fails now releases only what it added.
- **Test:** `test/cases/scripts/range_lock_survives_close_in_outage.py`.
- **Cost:** None.
