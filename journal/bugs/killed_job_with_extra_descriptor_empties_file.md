# Open: a killed job empties a file that was not its output

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](killed_helper_cancels_truncation.md) left out. 1c2dda9 passes the script.
- **Symptom.** The previous version was replaced by an empty one (F6).
- **Cause.** Before the first write, only a child with the file as its output counts as a writer.
- **Fix.** None can satisfy both promises: `killed_idle_child` in `known_close_cases.py` runs the same commands and requires the truncation (G2).
- **Decision.** The earlier fix stays, because the old bug was worse. Undoing it would give no EIO: on 1c2dda9 the opener's close succeeds and it exits with 0,
  but its truncation is lost (B10), and only `shotfs errors` shows that. Now the file is what its opener truncated and closed, as on a local disk. The killed
  process has written nothing, and `shotfs restore FILE` brings back the previous version. A model ran both.
- **Test.** `test/cases/scripts/killed_job_with_extra_descriptor_empties_file.py`, expected to fail. Its control holds.
