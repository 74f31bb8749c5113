# Open: a cut-off site that returns to a snapshot serves old frames

- **Found by:** the tester `operator`, a model.
- **Symptom:** With meta disks and volumes rolled back, no peer, no bucket and no `--restored`, the site serves a frame that it had replaced.
- **Cause:** Every byte that it can read equals that after a power loss at the time of the snapshot, after which it must serve.
- **Fix:** None is possible while both promises stand. A position in each mount's cache would not survive the script, which erases that cache. Inode
  numbers would expose the script's `cp`, but no snapshot of a disk. The case is narrower now: old meta disks beside current, empty or silent volumes
  do not serve.
- **Test:** `test/cases/scripts/known15_rolled_back_site_serves_old_frame.py`, expected to fail.
