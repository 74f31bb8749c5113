# Open: an unlock skipped an unmapped file that another process had open

- **Found by** an independent tester, a model. 1c2dda9 fails the script too.
- **Symptom.** The holder of a lock file closed and unmapped a counter, and its unlock succeeded. The next holder, on another mount, read the old value
  (G15; docs/filesystem.md, Locks: "those that its holder has closed and unmapped"). It takes an idle child with a copy of the descriptor, and an idle `O_RDWR` open by another process.
- **Cause.** Since 6202a06, `saveUnmappedDrafts` (`mount/unmapped.go`) needs the RELEASE if `hasOtherMapper`. The child's copy withholds it, so after 1 s the unlock saves nothing.
- **Fix.** Saving once no process has a writable mapping [published a partial file](unlock_publishes_file_between_mappings.md), and was undone.
  A store names no process, so the mount cannot tell the two cases apart.
- **Test.** `test/cases/scripts/unlock_skips_unmapped_file_with_other_opener.py`. `copy_in_idle_child` in `unrelated_unlock_publishes_partial_file.py` checks the opposite.
