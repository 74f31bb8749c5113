# A pin missed hard-linked files

- **Found by:** an independent tester, a model.
- **Symptom:** A file linked into a pinned tree gave EIO at the cut-off site.
- **Cause:** The pin was looked up by one of the file's names.
- **Fix:** The longest pin of any name applies.
- **Test:** `test/cases/scripts/pin_misses_hard_linked_files.py`.
- **Cost:** None.
