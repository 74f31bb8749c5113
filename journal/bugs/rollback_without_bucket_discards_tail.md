# A rolled-back site that could not reach the bucket lost its tail

- **Found by** an independent tester, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md). 846fced has it.
- **Symptom.** lon saved while van was down, and all its machines then returned to a snapshot. It started without `--restored`, with van up and the bucket unreachable.
  Those saves were lost, and only lon's log said so (B10, G2).
- **Cause.** An unread tail blocked deletion, but not replication. van accepted lon's new records at the tail's positions.
- **Tried.** In 56b9d18 van imported the tail first. That kept the saves, but a plain restart then failed saves while the bucket was down.
- **Fix.** The peer [holds the restarted site's stream](../tail.md) until either has read the tail. Before that fix, the tail was removed for a while.
- **Test.** The script, which requires the saves to succeed and to survive. With `--bucket-down` neither site reaches the bucket.
- **Review of the test while the tail was removed.** A model that did not write it: a refusal is right to pass here, because [another script](loss_of_one_of_two_sites_fails_all_saves.md) shows that bug.
  But it also passed, unchecked, if one save was acknowledged and the next refused. The reviewer made it check every acknowledged save.
  It then ended before the rollback on a build that refuses the saves. It now requires EIO of a refusal, always rolls back, and also checks a frame from before the outage.
