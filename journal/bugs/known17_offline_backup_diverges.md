# A snapshot from offline mode drained twice

- **Found by:** an independent tester, a model.
- **Symptom:** After an unannounced rollback, two sites listed different instances of one version.
- **Cause:** Deferred copies travel outside their record's hash, so no fork was detected.
- **Fix:** Each site keeps a digest of each stream's deferred copies, and announces its own in heartbeats. A site with the same records and another
  digest copies a peer's state, once every peer is connected and serves. Two designs were dropped. A digest in the next record would fork the stream
  among the peers, and force a retirement. Draining only after every peer has answered would leave saves unprotected after a plain power loss.
- **Test:** `test/cases/scripts/known17_offline_backup_diverges.py`.
  Its setup waited 60 s for `status`, which reports a failed request to the bucket for just as long. It now waits for that line separately.
- **Cost:** The repaired site does not serve during its state transfer, and its leases end. The instances differ until then. Records below cluster
  version 4 are not covered.
- **Review of the changed test.** A model that did not write it: as strict. Only the setup waits longer, for one line of `status`; the fault and the check are unchanged.
