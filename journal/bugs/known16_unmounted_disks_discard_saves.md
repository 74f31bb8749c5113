# Unmounted meta disks discarded offline saves

- **Found by:** an independent tester, a model.
- **Symptom:** One start without the meta disks deleted ten saves of offline mode.
- **Cause:** The automatic recovery superseded stamps that showed more of the own stream than any peer had.
- **Fix:** It stops until `--restored` or a rebuild. Comparing the whole stamped position would also stop a site that lost only records in flight. So
  from cluster version 4 a stamp has the position that a peer had confirmed, unless the site is offline, is alone or has later saves with
  `durability: site`. A stamp lags by up to a second, so it also shows offline mode itself, and `site offline` waits up to 3 s for that (variant
  `--last-second`).
  `TestUnstampedStoresAreAdoptedOnlyByTheirNamespace` relied on a
  recovery over foreign stores; it now requires a refusal there, and builds its wrong namespace on other stores.
- **Test:** `test/cases/scripts/known16_unmounted_disks_discard_saves.py`, `TestRecoveryGivesUpOfflineSavesOnlyWithConsent`.
- **Cost:** Such a site needs an operator if its disks are really lost. Stamps have four new fields.
- **Reproduced since:** [Unmounted meta disks discard a save of the last second](unmounted_disks_discard_last_site_durable_save.md).
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
