# `restore FILE` returned the wrong version

Found by a tester, a model. After a save that kept a backup name, it went two states back. After the replacement of a hard-linked file, it gave a partial version of the temporary file.

- **Cause.** It knew only of inodes that had lost their last name, and otherwise took the previous version under any name.
- **Fix.** The history of the name decides. A previous holder that has moved or changed is restored by the code of `--at`. A version that the name never held needs `--version`, and a path that was renamed away needs `--at`.
- **Test.** [restore_file_returns_wrong_version.py](../../test/cases/scripts/restore_file_returns_wrong_version.py), and `checkUndoWithLinks` in test/restore.
- **Cost.** `mv a b; restore b` is refused if `b` did not exist before.
