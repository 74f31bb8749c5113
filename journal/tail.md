# Two sites and a bucket

## Problem

With two sites, a record is durable once the other has it, so [every save failed](bugs/loss_of_one_of_two_sites_fails_all_saves.md) while one was down. 846fced wrote the *tail* of the stream to the bucket instead.
It [lost those saves](bugs/rollback_without_bucket_discards_tail.md) if the site then returned to a snapshot and started without the bucket: its peer accepted new records at the tail's positions.

Two histories leave both sites with the same bytes and the same messages. In one, a site loses power and restarts. In the other, it is cut off, saves to its tail, and returns to a snapshot from the start of the cut.
Only the bucket tells them apart. While neither site reaches it, a design must either refuse the site's saves or accept a fork.

## Options

| Option | Verdict |
| --- | --- |
| No tail | Every save fails while one site is down |
| The peer holds the stream until either site has read the tail | Loses nothing, but saves failed after every restart without the bucket |
| That hold ends after 5 s | Loses the saves, as 846fced |
| It has no timeout only if the peer was down itself | Loses them after a cut, which the peer cannot tell from the other site's outage |
| It has none only if the snapshot is from the last seconds of contact | Every power loss looks like such a snapshot |
| Accept the fork, and merge the tail later | The only option without a refusal, and not built. Both branches use the same inode and version numbers, an append or a partial overwrite is a difference from a version that the other branch may have replaced, and both sites serve old frames until the merge. Offline saves are not merged either: an operator keeps one branch |
| The hold has no timeout, and applies only if the site had a permit to write a tail | Chosen |

## Design

`internal/meta/replication/protocol/tail_hold.go` has it. The tail's writer and readers are those of 846fced.

- A site whose voters have all restarted says in its heartbeats that its tail is unread. It reads it without waiting for its peer, which also exposes a rollback while that peer is down.
- The peer discards that leader's records and reads the tail too. The first to succeed ends the hold. If the tail is ahead, the site recovers and gives up what it has committed since, none of which was acknowledged as durable.
  That recovery needs no bucket if the peer has read the tail.
- The permit is a record. A site writes a tail only once its peer has applied it, so the peer's own state says whether a tail can exist, also after the peer's restart.
- A meta node that is told to stop first has its leader withdraw the permit, and waits up to 1 s. A site that still runs a second later grants the next. During an outage of the peer nothing is withdrawn.
- A recovery gave up a tail that did not continue its state if the peer's heartbeat was 0.7 s late at that moment. It now tries again.

## What remains

| Case | Result | At 846fced |
| --- | --- | --- |
| All voters of a site crash, and neither site then reaches the bucket | [Its saves fail](../test/cases/scripts/restart_without_bucket_fails_saves.py), as does `sync`, until one does | They succeed, and a tail would be lost |
| The peer is lost within 1 s and a round trip of the orderly stop of a meta node, or within about 3 s if an election follows | Saves fail until it returns or is retired, or in offline mode | They succeed |
| The peer runs 846fced | It holds nothing | The same |
| A retirement without the bucket; [`sync` at a site that reaches no other location](bugs/cut_off_second_site_cannot_sync_own_tree.md) | They fail | The same |

## Proof

`TestTailSeeds` cuts two sites apart, and then retires or restores one. `TestTailRollbackSeeds` rolls back a site that has written a tail, unannounced, with the bucket unreachable for neither, one or both,
and with elections and orderly stops. Both check that every acknowledged change survives. Seeds 1 to 150 of each pass.

| Deliberate break | Rollback seeds of 20 that fail | Scenario tests that fail |
| --- | --- | --- |
| No hold | 4 | 1 |
| The hold ends after a failed read | 3 | 1 |
| The hold ignores the permit | 0 | 1 |

- At first a rolled-back site could not finish its recovery until it reached the bucket, although its peer had the whole tail.
- A leader that was elected during the outage could not tell that the peer had the permit, and wrote no tail. A segment in the bucket now shows it.
- In one seed the check of deletions reported a listed copy. The rollback had erased that copy, and a recovered drop deleted one of an earlier generation. That was [a bug of the product](bugs/rollback_replays_drop_of_listed_copy.md).

An independent tester, a model, found that [`sync` passed during a hold](bugs/sync_misses_tail_of_held_site.md), and ran each of these once on real processes. None lost an acknowledged save.

| Case | Result |
| --- | --- |
| Three voters stop in order without the bucket: together, 0.3 s apart and 3 s apart | The first save after each restart succeeded |
| A site saves to its tail, and returns to an image from an earlier orderly stop, while the bucket is down | It served again once the bucket had returned |
| A rolling upgrade from 846fced, with a tail before and after the raise, and then the writer's retirement | Every save succeeded |
| The saving site's only meta node restarts in order during the outage | Saves failed until the peer returned, as at 846fced |
