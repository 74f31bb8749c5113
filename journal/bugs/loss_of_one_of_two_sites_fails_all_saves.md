# With two sites and a bucket, the loss of one site failed every save

- **Found by** an independent tester, a model.
- **Symptom.** With one of two sites down, each close, fsync and rename at the other gives EIO, even in its own directories (G16).
- **Cause.** A record is durable once a second site has it. The [archive](../bucket-archive.md) stands in for one only in a cluster of one site.
- **Tried, and undone.** From 2aef8ca the survivor wrote the tail of its stream to the bucket, and a retirement, a recovery, a restart and a `sync` read that tail.
  The script passed, but testers found two new bugs. 56b9d18 fixed both, and each fix broke another promise:

  | New bug | Its fix | What that broke |
  | --- | --- | --- |
  | [A rollback lost acknowledged saves](rollback_without_bucket_discards_tail.md) | The peer accepts nothing from a restarted site until either has read its tail | Saves failed after a restart while the bucket was down, and so did `TestUnreachableStampOrPeerBlocksDeletionButNotServing` |
  | [A cut-off site could not sync](cut_off_second_site_cannot_sync_own_tree.md) | The tail ends before the rename of an ancestor of the peer's objects | That rename failed, and one in flight stopped all saves |

  Neither can be avoided. Without the bucket, no site can tell a restart from a rollback after a cut, and a cut-off site cannot learn of a rename.
  The old bug loses nothing, and `site offline` or `site retire` ends it, so the tail is removed. Its [fence](fenced_site_passes_sync.md) remains.
- **Review of the changed tests.** A model that did not write b9fb4d6, by reading: the deleted tests needed the tail. The simulation's check of durability
  is stricter, and `TestLiveFiles` is again that from before 2aef8ca. With `TestTailSeeds` gone, only fixed scenarios and scripts cover the fence in the bucket.
- **Tried again, and not kept.** The tail's writer returned unchanged. A site whose voters had restarted announced in its heartbeats that its tail was unread,
  and its peer held that stream until either site had read the tail. If neither could list it, the hold ended after 5 s.

  | Case | Result on a dev cluster |
  | --- | --- |
  | One site is down; the saving site is then destroyed, and retired or recovered | The saves succeed and survive |
  | A rollback without `--restored`, and either site reaches the bucket | The saves survive |
  | A restart while the bucket is down | Saves succeed |
  | A rollback without `--restored`, and neither site reaches the bucket | The saves are lost, as at 846fced |
  | `sync` at a site that reaches no other location; a retirement without the bucket | They fail, as at 846fced |

  The third and fourth cases look the same to both sites, so a hold without a timeout only trades the loss for failed saves after a restart.
  A marker of a clean shutdown would not cover a crash. What could keep both promises is a merge of the forked tail's saves into the new branch, which was not built.
- **Fix.** The tail is back, with a hold that has no timeout, and a permit that makes the hold unnecessary after an orderly stop. [tail.md](../tail.md) has the design and what remains.
- **Tests.** The script, `saves_without_peer_survive_their_site.py`, `TestTailSeeds` and `TestTailRollbackSeeds`.
