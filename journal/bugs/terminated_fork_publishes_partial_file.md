# SIGTERM to a writing fork published its partial file

- **Found by:** a tester of the fixes, a model. [The fix for pools](pool_discards_file_opened_by_parent.md) caused it; no release has it.
- **Symptom:** The parent's close saved the file within 10 runs, and always if the fork had printed its progress elsewhere.
- **Cause:** A write call after the last change to the file counted as the end of a task. The kernel also counts the call that the signal interrupts.
- **Fix:** The exception for the opener's workers was narrowed to calls on the queue, and [then undone](terminated_fork_waiting_for_lock_is_saved.md). For a job's output, an interrupted write to it no longer counts.
- **Test:** `test/cases/scripts/terminated_fork_publishes_partial_file.py`.
- **Review of the test.** A model that did not write it: its check is exact, but it lacked the fork that prints its progress elsewhere. `progress_elsewhere` adds that.
