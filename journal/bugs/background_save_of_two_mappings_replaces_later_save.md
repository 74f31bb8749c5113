# With two closed mappings, a background save replaced a later save

- **Found by:** a tester of locks and saves, a model. It came with [the fix for waiting closes](release_fails_waiting_close.md).
- **Symptom:** The save waited out a short cut, and replaced a confirmed save that followed both `munmap` calls.
- **Cause:** A store counts for every `O_RDWR` handle, so the first RELEASE expected a close of the other one, which only a mapping kept open.
- **Fix:** Only a handle that is not closed, or whose close is waiting, counts.
- **Test:** `test/cases/scripts/background_save_of_two_mappings_replaces_later_save.py`.
