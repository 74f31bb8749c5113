# A log that several mounts append to is never compacted (open)

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** Past 1 MiB, 300 appends left 315 chunks. By the code, appends fail at 524,288 chunks.
- **Cause:** Only a live file's sole writer compacts it.
- **Fix:** Not tried. A compaction would release chunks that other appenders' descriptors still read and do not pin, so it needs a change to pins
  first.
- **Test:** `test/cases/scripts/shared_log_is_never_compacted.py`, expected to fail.
