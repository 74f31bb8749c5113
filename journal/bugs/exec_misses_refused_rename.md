# `exec` missed a refused rename

- **Found by** the tester of the clients, a model.
- **Symptom.** A renderer could not rename its frame over another user's in a sticky directory. The task passed, and delivered the old frame.
- **Cause.** The kernel refuses the rename without a request, and the mount repeated the check only for opens.
- **Fix.** It also repeats it at the lookup of a rename's source or destination.
- **Test.** `test/cases/scripts/exec_misses_refused_rename.py`.
- **Cost.** While a task runs, the lookup of a file in a directory that the caller may not change reads /proc once more. A task that later repeats the
  rename with success still fails.
- **Not covered.** The rename of a directory out of an unwritable one.
- **Reproduced since:** [`exec` misses the refused rename of a directory](exec_misses_refused_directory_rename.md).
- **Review of the changed test.** A model that did not write it: as strict. The tester's `--commands` cases are in `exec_misses_other_refusals.py`.
