# An open shared another holder's outdated draft

- **Found by:** an independent tester, a model. 1c2dda9 passes two of the three cases.
- **Symptom:** A holder locked a counter, read it by path and got an old value, because another process on its mount had an unsaved range. Three increments gave 2.
- **Cause:** A lookup shows a draft with unsaved ranges however old its base is. The holder's read-only open preferred its own draft only if that was rewritten, and missed stores to a mapping.
- **Fix:** An open first moves such a draft if the lookup or a merge has shown another version. A holder's open prefers its own draft to any other, after writing its dirty pages.
- **Cost:** That open passes a barrier, and waits for a save of the draft that is in progress.
- **Test:** `test/cases/scripts/range_holder_reads_other_draft.py`.
