# Open: one lost chunk blocks an offline site's stream

- **Found by:** the tester `operator`, a model.
- **Symptom:** Later saves stay withheld until the lost file is removed or saved again. `status` names it.
- **Cause:** A record cannot leave while a current version names a chunk without a second copy.
- **Fix:** None was built. Removing the file automatically would destroy it if its volumes were only unmounted.
- **Test:** `test/cases/scripts/known20_lost_chunk_blocks_offline_stream.py`, expected to fail.
