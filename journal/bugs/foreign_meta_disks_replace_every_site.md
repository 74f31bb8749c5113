# Another cluster's meta disks replaced a healthy site's namespace

- **Found by:** an independent tester, a model.
- **Symptom:** One site on wrong directories made the other install the foreign namespace.
- **Cause:** Heartbeats had no identity, so a higher position counted as proof of a restore. Raft had none either.
- **Fix:** Heartbeats carry the stream IDs. A peer with a different ID and no equal one is ignored; disjoint sets alone also occur in a new cluster.
  From cluster version 4 a meta directory names its certificate authority, and a node on a foreign one does not join Raft. A foreign directory of
  0.1.0 has neither identity. From cluster version 4 its peers ignore it if its head of their stream is not theirs (variant `--release`). That needs an
  earlier record of that site, and fails if the position is trimmed, where it passes for an old backup. Its peers then fetch
  none of its records (`TestPeerWithoutStreamIDsOffersNoRecordsOfAnIdentifiedStream`): in an 11-minute experiment the healthy site stopped serving without that rule, and served with it.
  The variant `--trimmed` was not run.
- **Test:** `test/cases/scripts/foreign_meta_disks_replace_every_site.py`, `TestPeerWithAnotherNamespaceIsIgnored`,
  `TestWrongDisksNeitherServeNorDelete`.
  That test has every combination of current, old, empty and foreign meta and volume disks, with and without `--restored`, except
  [old with old](known15_rolled_back_site_serves_old_frame.md) without it. Ten run with one, two and three sites, and the others with one of those.
- **Cost:** About 22 bytes per site in each heartbeat. Replacing the authority needs the deletion of `group/cluster-id`.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
