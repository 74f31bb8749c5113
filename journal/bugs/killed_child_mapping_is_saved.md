# A killed child's stores to an inherited mapping are saved

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** The parent's close publishes half of them.
- **Cause:** A store names no process.
- **Fix:** None: the bug is open. I considered `/proc/PID/pagemap`, which could show that the parent never touched the pages. But a worker pool whose finished workers are terminated looks the same, and discarding would lose its complete file.
- **Test:** `test/cases/scripts/killed_child_mapping_is_saved.py`.
- **Cost:** None.
