# `status --check` passed after a refill without space

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](status_passes_during_volume_refill.md) left out. 1c2dda9 was not tried.
- **Symptom.** At a site of two volumes, the next replacement lost 13 of 20 files (M1, S12). With three, one run lost none.
- **Cause.** A batch that fails for lack of space did not keep the rebalancing pass pending.
- **Fix.** It does now. A batch fails that way only if no other volume can take the copy.
- **Cost.** After such a restart, `status --check` fails and `wait` waits until the site has space.
- **Test.** `test/cases/scripts/status_passes_refill_without_space.py`.
