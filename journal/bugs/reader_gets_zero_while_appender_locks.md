# A reader got zeros while a lock moved its file

- **Found by:** a tester, a model. CI showed the second cause.
- **Symptom:** A read returned zeros in place of the last lines.
- **Cause:** The new size reached the kernel while it still had the old last page, and the mount stored a zero to extend it.
  With that fixed, a rarer race remained. By the kernel's code, `read` takes its cached pages first and the size afterwards, and can sleep in between.
  It then copies from a page that has been dropped, up to the new size. The zeros that we saw start at the old size and end with that page.
- **Fix:** Every reply with the size of a moved file first drops its pages, and the stored byte is the file's own.
  A read-only handle of a draft bypasses the page cache, on Linux 6.6 or later, [unless the draft can be mapped](reader_mapping_loses_write.md). [Other handles](writable_reader_gets_zero_during_lock.md) needed another fix.
- **Test:** `test/cases/scripts/reader_gets_zero_while_appender_locks.py` and `TestWrites/ReaderOfDraftBypassesPageCache`.
  With 8 readers and lines of 10 bytes, ten clusters at once on 32 cores, the script failed 5 of 30 runs before the second fix and 0 of 30 after it.
- **Cost:** A move to a larger version reads its last block. Each read of a file that its mount is writing is a request.
