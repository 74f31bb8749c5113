# A killed fork's stores to dirty pages are saved (open)

- **Found by:** a tester of the mount, a model.
- **Symptom:** A fork is killed while it stores to mapped pages that its parent has written and not synced. The parent's close saves the partial file.
- **Cause:** [The fix for killed forks](killed_child_mapping_is_saved.md) counts only pages that were clean.
- **Experiment:** In three runs each, either the killed fork stored half of the file, or its parent did and the fork stored to anonymous memory. Only the
  second must be saved. Apart from lookups and INTERRUPT, the mount got the same sequence of requests, and every counter in the fork's `/proc/PID/io` was zero.
  Its page faults (245 to 247 against 253 to 254) do not name a file. So nothing at the kill tells the two apart.
- **Rejected:** Discarding at every killed fork loses the second file. Cleaning the pages at the fork needs a request, and `fork` sends none. A timer would only narrow the window.
- **Test:** `test/cases/scripts/killed_fork_of_dirty_mapping_is_saved.py`, expected to fail.
