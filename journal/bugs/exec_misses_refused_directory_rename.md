# Open: `exec` can miss the refused rename of a directory

- **Found by** the reviewer of the manual, a model.
- **Symptom.** The task passed (C2).
- **Cause.** The mount did not repeat the kernel's check for a source that is a directory.
- **Fix.** It does. A directory does not count as a destination, because `mv` first tries its target directory as one. The source is recognized by its name and that of its parent, so one whose parent is named by a symbolic link is missed.
- **Open.** The kernel sends no lookup while it caches the directory's entry, so the mount does not see that rename. Not caching would slow every path of every task.
- **Test.** [The script](../../test/cases/scripts/exec_misses_refused_directory_rename.py), expected to fail. It holds if each task first sleeps for 1 s.
  It passed by chance in 2 of 5 runs. Each task now uses the directory first, and there are ten: 6 of 6 runs failed.
