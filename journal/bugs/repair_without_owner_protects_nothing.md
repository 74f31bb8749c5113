# A repair without the owner was partial and unreadable

- **Found by:** an independent tester, a model.
- **Symptom:** With the owner lost, 256 of 300 chunks got another copy, and after a second loss 9 of 12 small files gave EIO.
- **Cause:** Only a report to the owner advanced a file past its first 256 copies. A read tried unlisted locations only after "missing" or "corrupt".
- **Fix:** While the owner is unreachable, a turn has no limit and skips the copies that their targets confirm. A read tries every reachable location
  after any failure, and looks for an unlisted object under the chunk's generation. Once all listed locations are retired, placement copies from the
  unlisted ones and reports the result.
- **Test:** `test/cases/scripts/repair_without_owner_protects_nothing.py`, `TestRepairWithoutOwnerCopiesEachChunkOnce`,
  `TestPlanSearchesForUnreportedCopiesAfterRetirements`, `TestReadFindsAnUnlistedObjectWhileListedLocationsAreDown`.
- **Cost:** Each retry confirms the unreported copies, at one GET per object. A failing read asks the other locations at each of its retries.
