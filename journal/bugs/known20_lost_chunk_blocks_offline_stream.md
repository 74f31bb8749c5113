# Open: one lost chunk blocks an offline site's stream

- **Found by:** an independent tester, a model.
- **Symptom:** Later saves stay withheld until the lost file is removed or saved again. `status` names it.
- **Cause:** A record cannot leave while a current version names a chunk without a second copy.
- **Fixed:** Other sites [showed a lost version](lost_offline_version_is_published.md) that had been superseded.
- **No fix is possible for the wait.** A later record may be the file's manifest, so the file must first be published or removed. Publishing it shows a version without
  bytes. In an experiment the script moved the volumes' directories away instead of erasing them, which gives every process the same input. The stream waited
  alike, and after the disks returned every frame was readable at lon. An automatic removal would have deleted that acknowledged save. Only an operator knows which case it is.
- **Test:** `test/cases/scripts/known20_lost_chunk_blocks_offline_stream.py`, expected to fail.
