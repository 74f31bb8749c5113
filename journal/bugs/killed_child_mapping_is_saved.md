# A killed child's stores to an inherited mapping were saved

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** The parent's close publishes half of them.
- **Cause:** A store names no process.
- **Fix:** The kernel counts the pages that each process dirties (`write_bytes` of `/proc/PID/io`), from zero at a fork. A killed fork with a nonzero
  count is a writer of a draft that has unsaved stores. An idle fork is not, nor is a pool's worker: one that SIGTERM ends after a write call.
- **Cost:** The count covers all files. A killed fork that only wrote to a local disk makes its parent's close fail with EIO; `shotfs errors` keeps the bytes.
- **Not covered:** A child without a descriptor of the file sends no request when it dies. One that stored only to pages which were already dirty has a
  count of zero. A file with `fcntl` locks is left to its database's recovery.
- **Test:** `test/cases/scripts/killed_child_mapping_is_saved.py`.
- **Reproduced since:** [A killed fork fails the close of a file that it never wrote](killed_fork_fails_unrelated_close.md).
