# An idle `O_TRUNC` open erased later writes

- **Found by:** a tester, a model.
- **Symptom:** `echo output >>f 2>f` left an empty file.
- **Cause:** The second open had its own draft, whose truncation was saved after the write.
- **Fix:** It shares the draft that its caller has as an output. The save of an overwrite also cancels drafts that only truncated the file before its last write. An earlier open that neither truncated nor is an output still loses to the last close.
- **Test:** `test/cases/scripts/idle_truncating_open_erases_later_writes.py`.
- **Cost:** None.
