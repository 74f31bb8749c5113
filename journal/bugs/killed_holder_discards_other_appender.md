# A killed lock holder fails another process's appender

- **Found by** a model that did not write the change. 0629dfd and the releases do not have it.
- **Symptom.** An appender shared an open file with an unused descriptor of a lock's holder. After the holder was killed, the appender got EIO (G15).
- **Cause.** `abandonMirrors` (`mount/mirror.go`) discards every draft of the group, also one that only shows the holder's changes.
- **Fix.** A draft without unsaved changes moves to the current version instead. Skipping it would leave the discarded bytes for its next overwrite to save.
- **Test.** `test/cases/scripts/killed_holder_discards_other_appender.py`.
