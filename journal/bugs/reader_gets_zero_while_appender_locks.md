# A reader got zeros while a lock moved its file

- **Found by:** the tester `mount and clients`, a model.
- **Symptom:** A read returned zeros in place of the last lines.
- **Cause:** The new size reached the kernel while it still had the old last page, and the mount stored a zero to extend it.
- **Fix:** Every reply with the size of a moved file first drops its pages, and the stored byte is the file's own.
- **Test:** `test/cases/scripts/reader_gets_zero_while_appender_locks.py`.
- **Cost:** A move to a larger version reads its last block.
