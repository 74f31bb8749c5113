# A replaced disk started no audit

- **Found by:** an independent tester, a model.
- **Symptom:** After the only disk of a site was replaced, `status --check` and `wait` passed, and the loss of the other site destroyed 30 of 30
  frames.
- **Cause:** An audit needed two changed volumes since the last audit. One change suffices at a site of one machine, or while an earlier loss is
  unrepaired. Nothing reported a pending audit.
- **Fix:** Any restart, addition or removal of a volume, 5 s of its silence and the end of a recovery schedule an audit. `status` and `wait` ask each
  leader whether one is due, running or has failed files to retry. The leader polls its volumes for that answer, so no window follows a replacement.
  The weekly audit has its own table: it neither delays the others nor counts as a problem. A persistent store ID, which would exempt plain restarts,
  was considered and dropped: a restored snapshot or a truncated segment keeps its ID.
- **Test:** `test/cases/scripts/lost_instances_never_audited.py`, also with `--three-volumes`; `TestAuditIsPendingUntilEveryLostCopyIsReplaced`,
  `TestEndOfARecoveryStartsAnAudit`.
- **Cost:** Each volume restart costs its site a scan of the namespace and an index lookup per chunk, and a rolling restart that waits for `status
  --check` waits for that scan. The refill of a site's second local copy is [reported separately](status_passes_during_volume_refill.md).
