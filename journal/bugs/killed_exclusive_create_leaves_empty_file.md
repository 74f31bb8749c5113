# A killed exclusive create left an empty file

- **Found by:** an independent tester, a model.
- **Symptom:** A kill during the round trip of `O_EXCL` published 0 bytes.
- **Cause:** The unclaimed result was released as if its caller had closed it.
- **Fix:** It is discarded, unless another open writes it.
- **Test:** `test/cases/scripts/killed_exclusive_create_leaves_empty_file.py`.
- **Cost:** None.
