# A second open ignored its process's range lock

- **Found by:** an independent tester, a model.
- **Symptom:** A write of a locked range through a second open undid another mount's saved range.
- **Cause:** The held ranges were kept in the draft that took the lock.
- **Fix:** The client's lock table has each holder's ranges by inode, and every draft reads it.
- **Test:** `test/cases/scripts/second_open_ignores_range_lock.py`.
- **Cost:** None.
