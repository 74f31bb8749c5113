# A locked descriptor missed the write of an earlier open

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](range_holder_misses_own_second_open.md) left out. 1c2dda9 has it too.
- **Symptom.** Two increments under one lock gave 1 (F3, G15). Under a lock on the whole file, the earlier open's save also restored its old version.
- **Cause.** The two opens have different versions, and so different drafts.
- **Failed attempts.** Saving each such write and moving the locked draft passed the script, but published half a record when the holder
  was killed (F6). Copying the write into the locked draft alone still gave 1, because each draft saves its own copy of the range.
- **Fix.** `internal/mount/mirror.go`. The holder's write, truncation or hole also goes to the locked draft, whose pages are dropped before the call returns.
  Until both are saved, later changes go in both directions, and both save only their changed bytes, so the order of their saves does not matter.
  A close or `fsync` of one saves both, so that no copy is saved much later. A kill discards both. A lock also copies what its process wrote before it.
- **Not covered.** [Appends, mapped stores and some other changes](lock_misses_append_of_earlier_open.md). [Groups of mirrors](../lock-mirrors.md) have replaced this mechanism.
- **Cost.** Only a holder that writes through two drafts pays: two saves and versions instead of one, and the other draft's cached pages at each write.
  Threads that write one page through both at once can wait 100 ms for each other. Both opens merge their saves from then on.
- **Test.** `test/cases/scripts/lock_misses_write_of_earlier_open.py` and `lock_holder_writes_through_two_drafts.py`. Five of the latter's six cases
  fail without the fix; the sixth checks F6. Its random case passed 150 seeds.
