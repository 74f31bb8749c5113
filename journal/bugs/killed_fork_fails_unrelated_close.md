# Open: a killed fork fails the close of a file that it never wrote

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](killed_child_mapping_is_saved.md) left out. 1c2dda9 passes the script.
- **Symptom.** The parent's close gave EIO (F2).
- **Cause.** The kernel's count of dirtied pages covers all files.
- **Fix.** None was found. A store names no process, and an exiting process no longer shows its mappings.
- **Decision.** The earlier fix stays, because the old bug was worse. 1c2dda9 publishes a killed fork's half file without an error
  (`killed_child_mapping_is_saved.py`). Here the close fails, the previous version stays, and `shotfs errors` has the bytes.
- **Test.** `test/cases/scripts/killed_fork_fails_unrelated_close.py`, expected to fail. Its control holds.
