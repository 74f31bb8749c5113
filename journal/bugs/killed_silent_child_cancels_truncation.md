# A killed child that prints nothing cancels its shell's truncation (open)

- **Found by:** a developer, a model, as a cost of [the fix for killed jobs](killed_job_empties_its_output.md).
- **Symptom:** `{ sleep 9 & kill $!; wait; } >f` exits with 0 and `f` keeps its content. `shotfs errors` lists the truncation.
- **Cause:** The child had the unwritten file as its output, so it counts as a job that was killed before its first write.
- **Rejected:** Saving the truncation. `{ renderer & wait; } >f` has the same processes, descriptors and exit statuses when the renderer is killed, and must
  keep the frame. Only the signal's sender differs, which `/proc` does not show, and a script's own timeout has the same sender.
- **Test:** `test/cases/scripts/killed_silent_child_cancels_truncation.py`, expected to fail.
