# A create beside a rename and an unlink gives ESTALE

- **Found by** an independent tester, a model. b294345 introduced it; e6e978b and 1c2dda9 give no error.
- **Symptom.** On one healthy mount, 1.6% of `open(O_RDWR | O_CREAT)` calls give ESTALE while other processes rename onto the name and unlink it (F18).
  That commit's journal entry mentions the case, but it changed neither the README nor the manual.
- **Cause.** From the code: a write open of an existing file uses the kernel's one repetition. If the repeated walk finds no file and a rename precedes its CREATE,
  `createFile` (`mount/create.go`) returns a second ESTALE.
- **Fix.** The CREATE looks the name up, checks the permission and opens the file itself (`repeatOpen`).
- **Test.** `test/cases/scripts/create_beside_rename_and_unlink_gives_estale.py`.
