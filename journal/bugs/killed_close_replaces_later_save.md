# The save of a killed task replaced a later save

- **Found by:** a tester of clients' histories, a model.
- **Symptom:** A task was killed while its close waited in a short cut, or for a slow link. Its save went on, and replaced the confirmed save of the task's
  next run, or of the next holder of its lock file. The background save of stores that follow a close did the same.
- **Cause:** A close moves to any newer base after a conflict. That is right only while its caller waits.
- **Fix:** Once the caller has gone, an overwrite keeps the base that it has seen, and a conflict makes it a failed save (`fsclient/callerexit.go`).
  A save that never had a caller [keeps its first base](background_save_replaces_later_save.md). Appends and merged ranges replace no version, and go on.
- **Cost:** Such a failed save needs a person, and holds back the mount's later retries. Other writers that share the draft get EIO.
- **Test:** `test/cases/scripts/killed_close_replaces_later_save.py`.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
