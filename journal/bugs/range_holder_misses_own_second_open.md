# A range lock's holder misses its write through a second open (open)

- **Found by:** the tester of the clients, a model.
- **Symptom:** Two descriptors of one mount, opened before and after another mount's save, lock different ranges. The first holder writes its range through
  a new open, and then reads the old bytes through its locked descriptor, so an update is lost.
- **Cause, by reading:** `overlayDrafts` gives every new open the draft with [the latest lock](lock_waiter_makes_holder_erase_own_save.md), whoever opens.
- **Fix:** None has been tried. A save under a lock could move the mount's other locked drafts, as a truncating save does.
- **Test:** `test/cases/scripts/range_holder_misses_own_second_open.py`, expected to fail.
