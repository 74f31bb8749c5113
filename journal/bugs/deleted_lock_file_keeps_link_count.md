# A deleted lock file kept its link count

- **Found by:** an independent tester, a model.
- **Symptom:** Two processes held one lock file.
- **Cause:** A lock dropped the attributes that it had read.
- **Fix:** A granted lock stores them, and expires the kernel's.
- **Test:** `test/cases/scripts/deleted_lock_file_keeps_link_count.py`.
- **Cost:** `fstat` after a lock on a read-only descriptor passes a barrier.
