# A waiter's open made a lock holder erase its own save

- **Found by:** a tester, a model.
- **Symptom:** Under one exclusive `flock`, a write through the locked descriptor undid an append or a truncation that the holder had saved by path.
- **Cause:** The next waiter's idle open had started a second clean draft. The holder's open by path joined that one, as the newest, and the locked draft then replaced the file.
- **Fix:** Of the clean drafts of the current version, a lookup selects the one that last took an exclusive lock.
- **Cost:** No further request.
- **Test:** `test/cases/scripts/lock_waiter_makes_holder_erase_own_save.py`.
