# A killed exclusive create kept its name

- **Found by:** an independent tester, a model.
- **Symptom:** `cp` got EEXIST for a file that did not exist, while a reader had it open.
- **Cause:** Only the last close canceled the reservation.
- **Fix:** So do a kill and the release of the last writer.
- **Test:** `test/cases/scripts/killed_exclusive_create_keeps_its_name.py`.
- **Cost:** None.
