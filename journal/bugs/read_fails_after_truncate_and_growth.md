# A read waited for a truncation that a lock had outdated

- **Found by:** an independent tester, a model.
- **Symptom:** After a truncation and a lock's move to a longer version, a read blocked for 18 s and gave EIO.
- **Cause:** A short read waited for the kernel's size to fall to that of the last truncation.
- **Fix:** A move, and every later change of the content, marks that truncation as applied.
- **Test:** `test/cases/scripts/read_fails_after_truncate_and_growth.py`, `TestLockedDrafts/FileGrowsWithoutAWriteAfterATruncation`.
- **Cost:** None.
