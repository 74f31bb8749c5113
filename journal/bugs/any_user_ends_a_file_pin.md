# Any user could end the pin of a file

- **Found by:** an independent tester, a model.
- **Symptom:** `prefetch --pin 0` ended root's pin of a 0600 file.
- **Cause:** Write access was checked only on directories.
- **Fix:** A file needs write access to it or to its directory.
- **Test:** `test/cases/scripts/any_user_ends_a_file_pin.py`.
- **Cost:** None.
