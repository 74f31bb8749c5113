# The partial output of an interrupted pool was saved

- **Found by:** a tester of the mount, a model, as a lead. A developer, a model, reproduced it.
- **Symptom:** SIGTERM to the parent of a pool made what its workers had printed the current version.
- **Cause:** The parent had neither opened nor written the file, so its kill did not count. Also, a fork server's status 0 canceled the kill of its
  workers after the job had failed, and any write elsewhere made a worker count as between tasks.
- **Fix:** A worker's overwrite also counts for the pool's owner, and the failure of any ancestor confirms a worker's kill.
  [The interrupted system call](idle_pool_worker_discards_output.md) shows whether a worker had a task.
- **Cost:** Killing a server whose forks have printed to its redirected output keeps the previous version, as if it had printed itself.
- **Test:** `test/cases/scripts/interrupted_pool_saves_partial_output.py`.
