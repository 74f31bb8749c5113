# A rolling remount deleted the only namespace

- **Found by:** a tester, a model.
- **Symptom:** A site without a bucket served an empty namespace on unmounted disks. Each meta node that then restarted on its real disk deleted its
  state.
- **Cause:** [A diverged node](old_meta_disk_exits_after_site_recovery.md) took a serving group as proof that its own entries were obsolete. A site
  with unreplicated saves had the same exposure under a group that had recovered from a peer.
- **Fix:** The node replays its log, and gives up its state only if the leader shares a stream ID with it. If that state is a single site's, is in
  offline mode or has a `durability` rule, it also needs `--restored`. Otherwise it exits and says why.
- **Test:** `test/cases/scripts/rolling_remount_deletes_namespace.py`.
- **Cost:** Such a node needs an operator again. `MetaStatus` has the stream IDs.
