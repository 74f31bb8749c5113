# The pin of a renamed or removed path could not be ended

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** `prefetch --pin 0` failed for the old path, and the pin stayed.
- **Cause:** Pins are kept by path, but the request named an inode.
- **Fix:** For a missing path the request names the path. A user without a key needs write access to its nearest existing ancestor.
  `--pin 0` also no longer fails at the limit of 4,096 pins.
- **Test:** `test/cases/scripts/pin_of_renamed_directory_cannot_be_ended.py`.
- **Cost:** An optional field. An earlier server refuses the request.
- **Not covered:** Each change of a pin replicates the whole list.
