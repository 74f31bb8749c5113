# Unmounted meta disks discarded a save of the last second

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](known16_unmounted_disks_discard_saves.md) left out. 1c2dda9 has it too.
- **Symptom.** The file was missing once the disks were mounted again, and `status` had no problem (S14, O14).
- **Cause.** A stamp lags by up to a second, so none showed an unreplicated save.
- **Fix.** The first such save after 250 ms without one waits until most volumes' stamps announce further saves, for at most 1 s.
  A recovery does not pass those stamps without `--restored`. They return to an exact position 250 ms after the last save.
- **Cost.** An isolated save of 2 KB under `durability: site` took 28 ms instead of 16 ms (median of 80, on a busy machine), and a series no longer than before.
  A site that loses all meta disks within 250 ms of such a save needs `--restored`, even if a peer has that save.
- **Test.** `test/cases/scripts/unmounted_disks_discard_last_site_durable_save.py`.
