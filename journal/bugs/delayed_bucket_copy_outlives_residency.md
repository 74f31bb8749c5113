# A delayed `CopyObject` left a confined object in the bucket

- **Found by** a tester, a model, as a lead.
- **Symptom.** `wait` returned for a rule that excludes the bucket while a temporary copy of a confined chunk was there (R12).
- **Cause.** A partial overwrite verifies an object by a temporary copy. The service executed that request after the volume had given up and deleted
  the key, and after the sweep for the new rule.
- **Fix.** A volume remembers each copy of unknown outcome for the 15 minutes in which S3 accepts its signature, and then deletes it again. Its sweep
  for a new rule waits until a confined source is gone, and then deletes the copy.
- **Test.** `test/cases/scripts/delayed_bucket_copy_outlives_residency.py`.
- **Not covered.** A volume that restarts forgets these copies, and a delayed upload needs no source. The next periodic sweep deletes both. Neither was tried.
