# An unlock saved a second open without its bytes

- **Found by:** an independent tester, a model.
- **Symptom:** The next holder read an empty file.
- **Cause:** The unlock committed the other draft while the kernel still had its pages.
- **Fix:** Writes reach the draft during their call. An unlock fetches the mapped stores of every draft of the file.
- **Test:** `test/cases/scripts/unlock_misses_writes_of_second_open.py`, `TestAuthors/UnlockSavesALaterOpenOfItsHolder`, `SavesHaveMappedPagesInFlight`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).
