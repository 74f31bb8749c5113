# A retried range save erased another mount's range

- **Found by:** an independent tester, a model.
- **Symptom:** Two fsyncs of a locked range failed in a cut. `errors --retry` then erased a range that another mount had saved.
- **Cause:** The first save turned out to be committed as a merge, and the second, which has the draft's whole content, was rebased onto it.
- **Fix:** A mergeable save is never rebased onto its predecessor. Keeping its ranges in the record and merging at the retry was dropped: the lock has
  usually ended by then.
- **Test:** `test/cases/scripts/retried_range_save_undoes_other_range.py`.
- **Cost:** The retry of such a save is a conflict, and a person must copy its bytes.
