# A new file with over 4,096 xattrs could not be saved

- **Found by:** a tester, a model.
- **Symptom:** The close gave EFBIG.
- **Cause:** All were merged into one change, past its limit.
- **Fix:** At that limit the file is saved, and further xattrs are changes of their own.
- **Test:** `test/cases/scripts/many_xattrs_fail_close.py`.
- **Cost:** Such a file is visible before its close.
- **Reproduced since:** [Over 4,096 xattrs publish a partial file](many_xattrs_publish_partial_file.md).
