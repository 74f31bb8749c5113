# `getcwd` gives the old path after another mount's move (open)

- **Found by** a tester, a model, with [the old parent](moved_working_directory_keeps_old_parent.md).
- **Symptom.** `getcwd` gives the old path, or ENOENT, until the new one is looked up (G5).
- **Cause.** The kernel answers it from its own entries, without a request and whatever their timeouts.
- **Fix.** None was built. The entry would have to move before the rename returns, so each move of a directory would wait for every mount that has ever looked it up.
  An idle mount holds no delegation, and no request says that a directory is a working directory.
- **Test.** The script, marked as expected to fail.
