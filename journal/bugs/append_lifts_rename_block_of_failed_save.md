# An append or a link published a file whose close had failed

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** After a failed close, an append and a rename put the trailer alone over a good frame. A link published an empty file.
- **Cause:** Any later save of the name lifted the block on renames, and `link` never checked it.
- **Fix:** Only a save that empties the file, or overwrites at least the failed save's length from the start, lifts it. `link` checks every name of
  its source.
- **Test:** `test/cases/scripts/append_lifts_rename_block_of_failed_save.py`.
- **Cost:** A log or database with a failed save that needs a person cannot be renamed or linked until that is retried or discarded.
