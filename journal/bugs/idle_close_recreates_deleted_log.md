# An idle close recreated a deleted log

- **Found by:** a model, by reading.
- **Symptom:** A live log came back empty when its appender closed it, after another mount had deleted it.
- **Cause:** A periodic save leaves the draft dirty, and the save of an appender creates a deleted file again.
- **Fix:** It does so only if there are unsaved appends.
- **Test:** `test/cases/scripts/idle_close_recreates_deleted_log.py`.
- **Review of the changed test.** A model that did not write it: the log now exists before its open, where the tester's open created it. The tester's script holds too.
