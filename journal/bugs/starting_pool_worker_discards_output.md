# A pool's worker that is still starting discards its job's output (open)

- **Found by:** a developer, a model, while restoring [a tester's script](idle_pool_worker_discards_output.md).
- **Symptom:** A worker prints a banner to a redirected standard output, and is still importing when `with Pool()` ends. The job exits with 0, but the previous version stays.
- **Cause:** A signal ended a running process that had written the file, so F6 applies.
- **Fix:** None. It is fixed for the standard error. For the standard output, the mount gets the same requests and reads the same `/proc` as for a fork that
  is terminated halfway through its result, under a parent that ignores that. Saving one would publish the other.
- **Test:** `test/cases/scripts/starting_pool_worker_discards_output.py`, which is expected to fail.
