# A log that several mounts append to is never compacted (open)

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** Past 1 MiB, 300 appends left 315 chunks. By the code, appends fail at 524,288 chunks.
- **Cause:** Only a live file's sole writer compacts it.
- **Fix:** Not tried. Appenders now keep their pins, but a rewrite of the whole version loses to every concurrent append. The owner would have to
  merge a range of chunks as part of an append, which is a new Raft command.
- **Test:** `test/cases/scripts/shared_log_is_never_compacted.py`, expected to fail.
