# A call waited for the whole backlog of a short cut

- **Found by** a failure of `TestNoCallWaitsForALongCatchUp`. A tester, a model, wrote the script.
- **Symptom.** After a cut of 4 s, a forwarded `mkdir` took 12 to 30 s on a link of 8 Mbit/s (G8). After a long catch-up under load, forwarded calls took up to 29 s.
- **Causes.** Three ways let a backlog exist outside an outage, where the mount repeats a timed-out change until `save_timeout`:
  1. Only 7 s of silence started an outage.
  2. An outage ended with 256 records left. At 40 KB each, those take 10 s on that link.
  3. It ended at the positions of the peer's return, however much had been written during the catch-up.
- **Fix.** A silence of 1.4 s starts an outage. It ends with the first round of catching up that is complete within 3 s, or that is no faster than
  the one before. Calls still fail only once the outage is 7 s old. After a longer outage, calls wait up to 7 s for a backlog of at most 256 records, so a quiet cluster resumes as early as before.
- **Rejected.** Treating every lag of 7 s as an outage: the manual promises that overload without any silence costs only time.
  An earlier attempt made the test wait until both sites had detected the cut, which hid the bug. The test is unchanged.
- **Tests.** The script, `TestBacklogOfACutOfAnyDurationFailsChangesInBoundedTime`, `TestOutageEndsOnlyOnceAForwardedChangeWouldBeTimely`; `TestRepeatedShortCutsFailNoChange` guards the other side.
- **Cost.** If a site is silent for 1.4 s and has not caught up 7 s after that began, changes that need it fail instead of waiting for up to 30 s. An election or a stall [no longer counts](overload_after_stall_fails_changes.md) as such a silence.
