# Pins stayed local for 10 minutes after an upgrade

- **Found by:** a model that read the code.
- **Symptom:** A site that lost its meta disks in that time forgot the pins that it had set under either release.
- **Cause:** Only the renewal of the pins moved them [into the stream](site_recovery_forgets_pins.md).
- **Fix:** The leader checks the cluster version every second.
- **Test:** `test/cases/scripts/upgrade_forgets_pins.py`.
