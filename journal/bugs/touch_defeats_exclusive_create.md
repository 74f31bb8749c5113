# A touch on another mount failed an exclusive creator's close

- **Found by:** an independent tester, a model.
- **Symptom:** One mount created a file with `O_EXCL` and wrote it, and another ran `touch`. The close gave EEXIST, and the file was empty.
- **Cause:** Only exclusive operations respect a reservation, and the owner then refused its holder.
- **Fix:** After that refusal the holder saves as a plain creator does, so the last close wins, and sets its own mode. It still fails if its lease
  has ended, because another exclusive create may have won, or if the file is another user's, who would get a private file's bytes. Refusing the
  other mount was dropped: its create takes no round trip, so its close would fail instead. After such a failure the name's renames give EIO
  until the failed save is discarded. That is intended: they would publish the other file as the writer's.
- **Test:** `test/cases/scripts/touch_defeats_exclusive_create.py`, `TestExclusiveCreateJoinsOnlyWhileItsReservationLasts`.
- **Cost:** Two more round trips in such a close.
