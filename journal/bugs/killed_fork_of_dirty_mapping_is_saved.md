# A killed fork's stores to dirty pages are saved (open)

- **Found by:** a tester of the mount, a model.
- **Symptom:** A fork is killed while it stores to mapped pages that its parent has written and not synced. The parent's close saves the partial file.
- **Cause:** [The fix for killed forks](killed_child_mapping_is_saved.md) counts only pages that were clean.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/killed_fork_of_dirty_mapping_is_saved.py`, expected to fail.
