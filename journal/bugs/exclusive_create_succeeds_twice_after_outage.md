# O_EXCL had two winners after an outage

- **Found by:** an independent tester, a model.
- **Symptom:** Tasks repeated an exclusive create through a cut. Another site then created 8 to 22 of the 60 names that they had won.
- **Cause:** The background cancellation of a failed attempt's reservation could overtake the next attempt, and removed its reservation.
- **Fix:** The cancellation holds the name's lock, and a new reservation first completes it, which also ends the false EEXIST from one's own stale
  reservation. The lock alone leaves a send that timed out and is still in transit, so `orderedSender` repeats that under its request ID before the
  next request. Locks use it too. A reservation of the Go client, whose drafts are hidden, is spared as well.
- **Test:** `test/cases/scripts/exclusive_create_succeeds_twice_after_outage.py`, `TestDelayedCancellationSparesTheNextReservation`.
- **Cost:** The first exclusive create of such a name after an outage takes up to two more round trips.
