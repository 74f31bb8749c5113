# Open: one lost chunk blocks an offline site's stream

- **Found by:** the tester `operator`, a model.
- **Symptom:** Later saves stay withheld until the lost file is removed or saved again. `status` names it.
- **Cause:** A record cannot leave while a current version names a chunk without a second copy.
- **Fix:** None keeps the other promises. A later record cannot leave before this one, so the file must be published or removed. Publishing it would show
  a version without bytes, in place of a readable one. Removing it would destroy it if its volumes were only unmounted, which no input rules out.
- **Test:** `test/cases/scripts/known20_lost_chunk_blocks_offline_stream.py`, expected to fail.
