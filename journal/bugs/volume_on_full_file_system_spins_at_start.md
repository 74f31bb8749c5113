# A volume spun at its start on a full file system

- **Found by:** an independent tester, a model.
- **Symptom:** It neither listened nor exited, and logged 4,000 lines a second.
- **Cause:** Pebble repeats a failed flush at once, and nothing held the reserved space.
- **Fix:** A `ballast` file holds up to 8 MiB, which a start releases. If the file system is full even then, the volume exits with the cause.
  Background errors of the index are delayed and logged once a minute. The meta node's databases were not changed or tried.
- **Test:** `test/cases/scripts/volume_on_full_file_system_spins_at_start.py`.
- **Cost:** 8 MiB per volume.
