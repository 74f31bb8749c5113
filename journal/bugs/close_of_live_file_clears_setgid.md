# The close of a live file cleared setgid

- **Found by:** the tester of the storage and access fixes, a model. No release had it.
- **Symptom:** After a write, `fchmod` 2755 and an intermediate save, the close left mode 755.
- **Cause:** The intermediate save carried the mode. The close repeated the content without one, which counted as a later write.
- **Fix:** A commit by the file's owner that follows an intermediate version clears no bits. The mount still clears them at each write.
- **Test:** `test/cases/scripts/close_of_live_file_clears_setgid.py`.
- **Cost:** An owner's write to a live file keeps a bit that another mount set after the open.
