# What the history checker found

All runs were on one shared 32-core machine, at load averages of 50 to 700.

## Design

- Reads are not linearizable across sites, so porcupine fits only locked updates. For other files each promise gives
  lower bounds, and a read is stale if its version took effect before the write of a bound began. That needs no search,
  and handles failed writes and several writers. A cycle check on the observed order covers concurrent writes.
- A version is its client and start time, so a reader can place it even if the writer's history died with its machine.
- Clients are separate processes. In the injector's process, each child would inherit their descriptors, and its exec
  would wait for a paused mount.
- Excusing every error during any fault would check nothing, since some fault is always active. So a fault lists what it
  may make unavailable, and most list nothing.

## Runs on six sites

Each used `--faults 500 --seed 3`.

| Build | Faults | Result |
| --- | --- | --- |
| Before any fix below, without the faults that spare a site's mounts | 500 in 613 s | 3 lock timeouts, and no other violation; audit and `fsck` clean |
| With the lease and inline fixes | 221, stopped | The stalled fetch below |
| With every fix, but before the last blind spots were closed | 460, stopped | No wrong answer in the partial history. No audit, and errors of dead mounts were not matched to faults |
| With those closed | 128, stopped | No violation until another program exhausted the machine's memory and froze it for 3 minutes. Then errors, timeouts and 4 reads over 5 s stale, but no other wrong answer |
| 66d7e6b, repeated once that memory was free | 500 in 624 s | No violation; audit and `fsck` clean |

## Bugs

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| After a restore, 7 renames returned ENOENT although they had taken effect. In a test, an append and a `RENAME_EXCHANGE` were each applied twice. Found by reading; the checker then showed it. | Failover resent a request whose lease had ended meanwhile. Owners forget the requests of an ended lease, and the client took that refusal as proof of no effect. | The refusal of a resent request is indeterminate. The cost: a save that waits through a restore now fails, and is kept for `errors --retry`. `TestResentAppendIsNotRepeatedUnderANewLease`, `TestResentExchangeIsNotRepeatedUnderANewLease` |
| Once, in `TestSiteRecoversFromItsLastMetaNode`, the first `mkdir` after the recovery returned EIO. | The rule above counted every send. This one had gone first to the former leader, which could not have executed it. The window lasts until the mount's next renewal tells it that its lease has ended. | A send does not count if it got no connection, or if the node refused it before submitting it (`NotExecuted`). `KindNotLeader` alone is no proof: it can follow the first of several proposals. `TestUnexecutedSendDoesNotFailAChangeWhoseLeaseEnded` fails without either half. |
| With that fix (bd8183b), an [independent check](promise-checks.md) applied a forwarded exchange twice. | We took `KindLeaseEnded` for proof that its own send had no effect. But a leader also retransmits, to the owner's next leader. Counting every hedged send had hidden that. | Only a refusal before submission is proof, so the first leader now checks the lease itself. `TestResentExchangeIsNotRepeatedUnderANewLease` |
| In the same check, a `mkdir` waited 30 s for an owner that was recovering from a restore. | Its heartbeats made it count as reachable, while it dropped every change. | An unanswered change fails as in an outage. `TestChangeAtARecoveringOwnerFailsAsInAnOutage` |
| In the next check, `errors --retry` applied an append twice. | The first request still waited at an owner that was catching up, and the retry's sync overtook it. | The retry first makes the owners of the directory and of the file apply the end of the lease. The first fix asked only the former, which a hard link defeated. `TestRetryUnderANewLeaseFirstTellsTheOwnerThatTheOldOneEnded` checks that probe, not the race. |
| A restored site could never read the end of 7 logs. | An append's record had only its suffix, to be merged with the previous tail. Stable records are kept for 10 minutes, but collected tails are not, so the replay had nothing to merge with. | Catch-up sends merged chunks whole, up to 16 KiB each. Forcing a state transfer would also work, but copies the whole namespace. `TestRestoredSiteReplaysAppendsWhoseEarlierTailsWereCollected` |
| 127 reads were over 5 s stale and 2 renames failed, after a leader change behind a one-way cut. | Heartbeats reached the new leader on a warm connection, but a fetch is answered on a new one, which could not open. The fetch waited 9 s, and every stream depended on it. | Leave a source that delivers nothing for 1.5 s. `TestFetchLeavesASourceWhoseBulkChannelIsStalled` |
| A killed mount kept its locks and held back all deletion while leaders kept changing. Found by reading. | Each new leader gives every lease a full 30 s. | A restarted mount ends its previous lease. One that never restarts still needs 30 s of a stable leader. `TestRestartedClientEndsItsPreviousLease` |
| `fsck` did not read a site's second copy. Found by reading. | Verification stopped at the first intact copy. | It asks every volume, which repairs a corrupt copy. It still reports only locations without an intact one. `TestVerifyRepairsTheSecondLocalCopy` |

Unexplained: the first run of 500 faults had 3 lock calls time out with no site down. Within the same 10 s, operations at
five sites stalled for 7 s or more, even a local stat, which suggests the shared machine. Nothing measured the machine
then, so that is not proven.

## Blind spots of the checker

The first 105 faults passed, which said more about the checker than about the system.

- Site faults killed the mounts too. Mounts that outlive a restore exposed the first two bugs within 8 faults.
- An operation that spanned two consecutive site faults was excused as if both sites were down at once.
- A build that ignored pins caused no failed read: long-lived descriptors read from the mount's cache. With a frame that
  nothing else reads, such a build gives 3 violations of P2 in 42 faults, which also shows that deletion is active.
- A build that also lacked the read barrier and the wait for a second site was caught, by 5 wrong ENOENT errors and a
  lost update, but not as a violation of P1. The emulator delivers what a killed process had already sent, so that
  window is probably too short. Only power loss on real machines can widen it.
- As root, FUSE passthrough bypassed the full disk's write errors, so early runs tested only a full `statfs`.

## Errors under overload

One 500-fault run at a load average of 600 failed a create across three elections. Two cheap setups reproduce such errors
with `bench faults` on three sites: 60 busy loops on the cluster's two cores, and SIGSTOP of each process for up to 1.2 s
about every 2 s, followed by two stops of all of them for 6 s.

| Cause | Evidence | Fix and test |
| --- | --- | --- |
| Fixed election timeouts of 0.5 s. The suspect was the followers' early campaign, but PreVote refused most of those. The leader's quorum check did more harm: with one voter out, one late follower deposes it. | 9 leaders stepped down in 2 minutes; one node three times in 11 s | Each late health message slows Raft's clock, up to 4 times, for 10 s. `TestRepeatedStallsStopCausingElections` |
| A handshake had to fit in a stream's 2 s timeout or a probe's 1 s, and was otherwise started again. | A voter stayed disconnected for 20 s after a cut of under 3 s | A handshake outlives the call that began it. `TestNodeRejoinsThroughSlowHandshakes` |
| The bound for an unreachable site, 9.5 s, also applied to the mount's own site. | 42 lookups and stats failed for lack of a quorum | A mount waits `save_timeout` for its own meta nodes and volumes. `TestStalledServersCostTimeButNoError` |
| A leader counted its own stall as silence of every other site. | "No other site is reachable" right after each 6 s stop | Silence counts only while heartbeats are sent. `TestStalledLeaderDoesNotBlameOtherSites` |
| A volume was down after 4 s and a site after 5 s, although the promise allows 10 s. | Reads failed on saturated one-core machines | Both wait 7 s. `TestSlowPeerGetsABoundedMargin` |

The stop-and-continue setup went from 4 violations and 13 terms to none and 6 terms; 3 terms are the minimum. With the busy
loops, 45 failed calls in 30 faults became none in 18, although operations took up to 63 s. One run each, all five fixes
together (ba5014c).

Backing off after each election was rejected without being built: it would slow the failover after a real failure, and
begins only once the harm is done. The costs of the choice: the first call in a new outage fails after 7 s instead of 5 s,
and a leader that hangs within 10 s of another node's stall is replaced later.

## Bounds per call

The checker had allowed 80 s for a whole operation. It now applies 10 s to each call and 30 s to each write or close
(9baef63). A mount no longer gives up after 9.5 s, so the 10 s now rest on detecting the outage, and that had holes.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| A rename waited through an 11 s one-way cut. | Each request of the site that heard nothing counted as contact with it. | A request counts for 0.7 s. `TestRequestsOfASiteThatHearsNothingDoNotHideItsOutage` |
| Found by reading: each election restarted the 7 s. | The count was the leader's soft state. | Voters poll it, and a successor continues it. `TestElectionDoesNotRestartTheDetectionOfAnOutage` |
| In a 75 s cut, four locks failed after 30 s. | Locking a new file creates it with a durable commit, which waits like a close. | It probes for an outage, like a rename. `TestRenameOrLockOfAnUnsavedFileFailsAtOnceWithNothingLeftToReplicate` |
| Found by reading: 2,048 waiting saves would hold up a busy client's rename. | They shared admission slots. | Separate queues. `TestSavesThatWaitForAnOutageDoNotDelayOtherMutations` |
| Changes that were pending when a cut healed returned 10 s later. | The first heartbeats to arrive were as old as the cut. They gave a request an expiry in the past, and a round trip of the cut's length. | Both are estimated again. `TestRequestSentAfterAStaleHeartbeatIsRepeatedSoon` |

With four mounts per site, fault runs still read nothing from other mounts: the link emulator refused their addresses, and
each read silently fell back to a volume. The report now counts those bytes, and the short run requires some. Then 160
faults on six sites (`--mounts 4 --load 0.5 --seed 3`) read at least 180 MB that way, with no violation and a longest wait of 7.9 s.

## Repair without an operator

With `repair_delay` and `audit_interval` shortened, a killed or paused volume, a lost site, a lost bucket and two corrupt
copies were all repaired. Two cases were not. A site whose volumes were all dead kept counting as a failure domain, because
its meta nodes answered. And only `fsck` looked for objects that the bucket had lost. The weekly audit now sends one HEAD per
object; downloading 4 PB a week to find corruption was rejected.

## One volume's outage was taken for the site's

A run of 90 faults failed one close at once, just after one volume had been cut off for 35 s. That volume answered that no other
location had been reachable for longer than `save_timeout`, which was true only of itself. A client now believes a prompt
"unreachable" only from every healthy volume, for saves and for reads (`TestOneVolumeWithoutLinksFailsNoSaveOrRead`).

## Fault runs after the save redesign

At a70da80, 500 faults of 47 kinds on six sites gave no violation in 641,882 operations, beside the whole test suite. Seeds 1 to 10,000
of the simulation pass at b57aa8a. Shorter runs on a machine with a load average of 170 had shown three things:

- A killed writer seemed to wait 28 s. Its own bytes were discarded only after the other saves of its parent had timed out, so the
  wait was before its first write, most likely in the `execve` that closes inherited descriptors. That start is now timed as a close,
  up to the program's first output: Go's `Start` returns earlier. One of eight runs then spent 5 s there, and none waited afterwards.
- A retry was refused behind an earlier failed save of its file. The workload skipped saves that it could not decode; it now discards them.
- One `link` inside a healthy site's own directory gave EIO after 5.2 s, while that site's leader restarted and another site
  was down. Its logs were not kept. 84 faults of those kinds, and the run above, did not repeat it. The cause is unknown.

A soak of 21 minutes at a70da80 (3,000 overwrites a minute, no versions retained, three sites on 8 vCPUs) levelled off on the volumes'
disks (72 MB each) and in the bucket (48 MB). A meta node had not: its memory rose from 466 to 534 MB in the last six minutes, and its disk
from 85 to 92 MB.
