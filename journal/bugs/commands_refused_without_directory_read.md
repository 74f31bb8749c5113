# Commands needed to read a file's directory

- **Found by:** an independent tester, a model.
- **Symptom:** `cp`, `sync`, `verify`, `where` and `export` failed in a 0711 or 0733 directory.
- **Cause:** The control ioctl needs an open directory.
- **Fix:** The command opens the nearest readable ancestor and asks the mount to enter the rest of the path, with search permission on each element.
  That is an operation of its own, because an older mount would ignore a new field and act on the ancestor.
- **Test:** `test/cases/scripts/commands_refused_without_directory_read.py`.
- **Cost:** None.
