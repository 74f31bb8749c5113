# A change before a lock erased other mounts' ranges

- **Found by:** an independent tester, a model.
- **Symptom:** Two workers called `ftruncate` with the file's size, and then locked and saved one range each. The second erased the first.
- **Cause:** Any change without a lock made the draft a replacement, and a lock did not move such a draft.
- **Fix:** Every draft records its written ranges, truncation and size. An extension alone is merged. A lock applies the record to the current
  version, without saving, so that it shows current content and publishes nobody's half-written range. A truncation to zero still replaces the file,
  unless that is empty when a range lock is taken. An append has no fixed offset, so a draft is saved before it switches between appends and merged
  ranges. Above 16,384 separate ranges, a draft without range locks counts as a whole overwrite.
- **Test:** `test/cases/scripts/resize_before_lock_erases_other_ranges.py`, `TestRangeSavesKeepOtherClientsRanges`.
- **Cost:** Each such switch costs a save, and the write fails if that does. A lock copies the unsaved ranges if another mount has changed the file.
- **Reproduced since:** [A shared lock keeps the old content under unsaved writes](shared_lock_keeps_old_content.md).
