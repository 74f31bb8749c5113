# A reader's lock made an appender overwrite

- **Found by:** an independent tester, a model.
- **Symptom:** 59 of another mount's 60 fsynced lines were erased.
- **Cause:** The lock moved the content before the kernel had the new size, and an append at the old offset became an overwrite.
- **Fix:** A WRITE with `O_APPEND` always appends. If its offset differed, the mount corrects the kernel's pages and size.
- **Test:** `test/cases/scripts/shared_lock_makes_appender_overwrite.py`.
- **Cost:** Such an append can take 100 ms.
