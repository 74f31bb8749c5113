# `execve` gave ETXTBSY after the last writer had closed

- **Found by** an independent tester, a model.
- **Symptom.** About 1% of the calls failed while a reader had the program open (F18). [Events for file watches](file_watch_misses_changes_of_its_own_mount.md) had introduced this.
- **Cause.** To raise IN_CLOSE_WRITE, the mount opens the other nodes of the file for writing.
- **Fix.** It skips the node of the current version of an executable file.
- **Test.** [The script](../../test/cases/scripts/watch_event_makes_exec_fail.py).
- **Cost.** A watch on an executable file can miss the IN_CLOSE_WRITE of a writer that changed nothing.
