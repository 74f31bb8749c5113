# A start without any disk forked the stream of offline saves

- **Found by:** a tester, a model.
- **Symptom:** With its meta and volume disks unmounted, a site served without its offline saves. Back on its real disks it
  [kept them](forked_site_discards_offline_saves.md), but the operator had to give up either them or the other sites.
- **Cause:** Only the unmounted disks knew of the saves. The empty site recovered from its peer, and emitted other records at their positions.
- **Fix:** While a stamp shows offline mode or unreplicated saves, each volume copies it to a state directory on its system disk. An empty or older
  disk gets that stamp, so the recovery stops as it does [without the meta disks](known16_unmounted_disks_discard_saves.md).
  Committing the saves again on the other branch was rejected: the site would still have served without them, and conflicts would need a rule.
  Giving an empty disk the copy in any state was rejected too, because emptying the data directories would no longer start a new cluster.
- **Test:** `test/cases/scripts/unmounted_site_discards_offline_saves.py`, which now also requires that the empty site does not serve.
  `forked_site_discards_offline_saves.py` and `known17_offline_backup_diverges.py` now erase the state directories, to reach their faults as before.
- **Regression:** A later check against stale state directories required a shared stream ID, which a stamp from before the first record lacks.
  The variant `--leftovers` then failed in about half of its runs. Such a stamp is now matched by its cluster ID.
- **Cost:** A second directory for each node, and one more synced write a second in those states. A site that loses every data disk then needs `--restored`.
- **Not covered:** A site that first runs on new machines, which is its destruction, and gets its old disks later.
