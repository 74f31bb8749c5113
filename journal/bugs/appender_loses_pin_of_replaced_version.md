# An appender lost the pin of its content

- **Found by:** a tester, a model.
- **Symptom:** `pread` gave EIO after an append to a file that another mount had replaced.
- **Cause:** The pin moved to the new version, which lacked the opened chunks.
- **Fix:** The earlier pin stays unless the current version is seen to have them.
- **Test:** `test/cases/scripts/appender_loses_pin_of_replaced_version.py`.
- **Cost:** A background read of the chunk list after each append that follows another mount's change.
