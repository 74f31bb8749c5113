# One unlocked byte erased another mount's locked range

- **Found by:** not recorded; the manual listed it as a limit.
- **Symptom:** A holder wrote one byte past its range, and its save replaced a range that another mount had locked and fsynced.
- **Cause:** One change outside the locks made the save a replacement.
- **Fix:** Once an open file has been changed under a lock on a part of it, each of its saves merges the bytes that were written. The kernel sends
  whole pages of a mapping, of which only the differing bytes count. Counting all locked bytes of a page was tried, and lost updates in
  `RecordLocksLoseNoUpdate`: a neighbour's page recorded a range that was about to be unlocked. `UnlockedChangeReplacesTheFile` asserted the loss, and
  now asserts the merge under another name.
- **Test:** the case `unlocked_byte` in `test/cases/scripts`, `TestLockedRanges/UnlockedChangeBesideALockedRangeMerges`,
  `TestLockedDrafts/MappedRecordsLoseNoUpdate`.
- **Cost:** A mapped page of such a file is compared with its earlier bytes.
- **Review of the changed test.** A model that did not write it: `merge_test.go` is stricter. The same writes must now leave both ranges, and its other cases are unchanged.
