# A valid lock showed the draft of a lost one

- **Found by:** an independent tester, a model.
- **Symptom:** After a pause of 36 s, a second process locked the file, read the first holder's unsaved bytes, and saved them over another mount's
  update.
- **Cause:** Only the lost holder's table entry blocked the commit, and its unlock removed that.
- **Fix:** A draft records the lease of the lock under which it changed. After that lease it cannot commit, and a new lock keeps it as a failed save
  and moves to the current version.
- **Test:** `test/cases/scripts/lock_after_lease_loss_reads_old_draft.py`.
- **Cost:** None.
