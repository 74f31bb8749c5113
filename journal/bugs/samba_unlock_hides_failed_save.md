# An SMB client lost a locked write without any error

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** A client wrote and unlocked a record during an outage of a few seconds, and then locked and wrote another. Every request succeeded,
  also FLUSH and CLOSE, but the file lacked the first record (B10, G2, K1).
- **Cause.** `smbd` does not pass on the EIO of `F_UNLCK`. `recordFailedUnlock` (`mount/lockfailures.go`) counts that error as reported, so
  the next lock drops the writes and `clearFailure` forgets the failure.
- **Fix.** A handle of `smbd` keeps the failure until its next lock has returned it.
- **Test.** `test/cases/scripts/samba_unlock_hides_failed_save.py`.
