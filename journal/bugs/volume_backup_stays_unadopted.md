# Volumes from a backup of 0.1.0 stayed unadopted

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** They freed no space, and `status --check` failed permanently.
- **Cause:** Adoption needed most of a sample of the oldest chunks, which had been deleted since the backup.
- **Fix:** For a confirmed namespace at cluster version 4, one known chunk suffices, if the sample was taken before the volume ran at that version. The sample also has 64 later chunks.
- **Test:** `test/cases/scripts/volume_backup_stays_unadopted.py`.
- **Not covered:** A backup with no known chunk in its sample has the same content as another cluster's disk, and is not emptied without an operator.
