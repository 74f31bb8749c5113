# A truncation by path creates a deleted file again

- **Found by** an independent tester, a model. cf1d83b introduced it; e6e978b and 1c2dda9 give EIO and leave the file deleted.
- **Symptom.** After `unlink` has returned at one site, `truncate(path, 0)` at another that has not yet seen it creates an empty file (G12).
  `truncate(2)` never creates a file, so no order of the two calls gives that result.
- **Cause.** `isOverwrite` (`fsclient/truncation.go`) is also true for the draft of a truncation by path, so `readTargetAsNewFile` saves it as a new file.
- **Fix.** A truncation counts as an overwrite only once bytes have been written. The call fails as it did before.
- **Test.** `test/cases/scripts/truncate_recreates_deleted_file.py`.
