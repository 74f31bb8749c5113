# An SMB overwrite failed if another mount had replaced the file

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** Another mount deleted a file, or renamed onto it, while a workstation overwrote all of it. CLOSE gave an I/O error on a healthy cluster.
  F22 says that an overwrite creates the file again.
- **Cause.** `smbd` overwrites with `ftruncate` instead of `O_TRUNC`. `readTargetAsNewFile` (`fsclient/commit.go`) tests only `options.Truncate`, so it sees a partial change.
- **Fix.** A draft that was truncated to zero and then written counts as an overwrite (`isOverwrite`). It still fails if it was written under an exclusive lock of the file, where it may be a read-modify-write, or in over 16,384 separate ranges.
- **Test.** `test/cases/scripts/samba_overwrite_of_replaced_file_fails.py`.
