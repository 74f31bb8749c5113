# A replaced site served an empty namespace

- **Found by:** an independent tester, a model.
- **Symptom:** A site that started on new disks before its link gave ENOENT, and later stayed empty or refused its own volumes.
- **Cause:** After 3 s the leader took silence for consent. The empty namespace then ran its one audit and stamped the volumes.
- **Fix:** The timeout applies only to a namespace with records beside a volume that has been in use, as after a power loss. Every other waits for its
  peers. Making each new cluster start with a recovery was considered and dropped: it would emit records before the stamps are known.
- **Test:** `test/cases/scripts/replaced_site_serves_empty_and_never_refills.py`, `TestWrongDisksNeitherServeNorDelete`.
- **Cost:** A new cluster needs all its sites to start. A site that restarts with all volumes empty or silent needs its peers.
