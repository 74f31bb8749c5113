# An unrelated lock made a killed writer's partial file current

- **Found by:** a tester of recorded histories, a model. 1c2dda9 has it too.
- **Symptom:** Half a file was saved without an error, because an idle process that had it open had once locked a PID file in that directory.
- **Cause:** Any `fcntl` request on any file of the directory made the file a database, which recovers from a kill by itself.
- **Fix:** That now takes a request for a byte range: on the file, on another file of its SQLite database, or on LMDB's lock file.
- **Cost:** A program that recovers by itself but uses other locks gets EIO after a peer's kill, until it locks or opens the file again.
- **Test:** `test/cases/scripts/unrelated_lock_saves_killed_writer.py`.
- **Review of the test.** A model that did not write it: it is unchanged since it was added, requires exactly the previous version, and fails on 1c2dda9.
