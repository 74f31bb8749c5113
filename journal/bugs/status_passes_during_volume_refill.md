# `status --check` passed while a replaced volume was still empty

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** `status --check` and `wait` passed at once after a disk was replaced. Replacing the next one lost 63 of 64 files under `durability: site`.
- **Cause.** The audit is satisfied by one copy in the site. The second comes from rebalancing, whose progress nothing reported.
- **Fix.** Each volume reports the incarnations of its site's volumes at the start of its last complete pass. While any differs from the present
  ones, `status` reports a problem, and `wait` does not return for a tree that the site holds.
- **Test.** `test/cases/scripts/status_passes_during_volume_refill.py`, and with `--only-wait`.
- **Cost.** One field of `VolumeStatus`. After a volume is restarted, added or removed, `status --check` fails and `wait` waits until every volume has scanned its disk and
  moved its copies.
- **Not covered.** A batch that fails for an unreadable copy does not keep the pass pending.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
- **Fixed since:** [`status --check` passes after a refill without space](status_passes_refill_without_space.md).
