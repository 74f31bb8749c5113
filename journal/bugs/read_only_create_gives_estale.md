# A read-only create beside a rename and an unlink gives ESTALE

- **Found by** an independent tester, a model. It is the part of b294345's regression that 6c399a7 left; e6e978b and 1c2dda9 give no error.
- **Symptom.** On one healthy mount, up to 0.4% of `open(O_RDONLY | O_CREAT)` calls, which `flock(1)` makes, give ESTALE while other processes rename onto the name and unlink it (G16, F18).
- **Cause.** From the code: `finishLookup` (`mount/retry.go`) keeps a retry after ENOENT only for `accessWrite` and `accessTruncate`. So `isRepeated` is false in the second
  `Create` (`mount/create.go`) of a read-only open, which returns a second ESTALE instead of calling `repeatOpen`.
- **Fix.** The CREATE opens a regular file itself, whether or not the kernel has a repetition left.
- **Test.** `test/cases/scripts/create_beside_rename_and_unlink_gives_estale.py --read-only`. It is a race: 2 and 8 errors in two runs.
