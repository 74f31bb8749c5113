# `bench faults` did not pass with slow volumes

The [long read](#the-read-at-a-cut-off-site) and the [slow `fsck`](#fsck-with-slow-volumes) are fixed, and [the whole run has passed once](#the-whole-run). The slow audit and a [stall after a retirement](#the-whole-run) are open.
No run lost data or read wrongly. Each in the table was `shotfs bench faults --seed 1 --load 0.5` on four cores and links of 10 Gbit/s. "Slow" is `shotfs dev slow` on one volume of each site, repeated every 8 s.
K is `kill-site,cut-site,cut-link,kill-volume,pause-volume,cut-volume,full-volume-disk,kill-mount`.

| Volumes per site; round trips | Flags | Slow | Result |
| --- | --- | --- | --- |
| 6; 6 to 14 ms | `--faults 21 --kinds K` | Yes, twice | Reads at a cut-off site waited 10.2 to 10.7 s, over the promised 10 s |
| The same | The same | No | Passed; the longest wait was 9.1 s |
| The same | `--faults 50` | Yes | No violation in 28 faults. Then `fsck` listed 7 repairable copies 2 minutes after `restore-servers`, and none after a restart |
| The same | `--faults 3 --kinds restore-servers` | No | Passed |
| 11; 80 to 250 ms | `--faults 50` | Yes | A site did not recover within 90 s of fault 21; 68 violations of P5 |
| 11; 6 to 14 ms | `--faults 50` | Yes | Interrupted after 28 faults: 141 violations of P5, 11 of availability, and 3 of P2 (EIO) |

The last two saturated their cores, and must be repeated on a larger machine. The slow volume as the cause is inferred from one control run each, and was not traced.

A rolling upgrade from 846fced, with 7 volumes per site, slow volumes and 48 kills, kept all 800 old files. `bench faults check` reported 204 violations of availability, all of them
`stage` calls that an old mount or cluster version 4 refuses. Not tested: residency on relays.

## The read at a cut-off site

Each row adds a change, and is one run of `--faults 8 --kinds cut-site --load 0.5 --slow-volumes` with 6 volumes per site. Half the faults of the first were `restore-servers`.

| Change | Violations | Longest wait |
| --- | --- | --- |
| None. A slow volume misses seven ticks in eight, and so counted a peer's silence too slowly | 3 | 10.9 s |
| A gap of up to 500 ms between ticks counts towards an outage | 9 | Over 10.6 s |
| Longer gaps count as 500 ms, and a volume that fetches through its primary gives up once it knows that the site is cut off | 4 | 11.1 s |
| The mount refuses the same read for 500 ms | 0 | 9.6 s |

**The first guess was only a part.** The mount's log had two failures for each long read. The first came within 9.1 s, and the kernel then repeated the read, which the slow volume took 1.2 to 4.8 s to refuse.

With 11 volumes per site the reads were too long again. Each row adds changes, and is one run of the [whole run's command](#the-whole-run) with `--faults 10 --kinds cut-site,cut-site-one-way --old-frames 60 --seed 2`.

| Change | Violations | Longest wait |
| --- | --- | --- |
| None | 10 of P5, 1 of P2, 57 of "all or nothing" | 11.0 s |
| The first three below | 1 of P5 | 11.0 s |
| All four | 0 | 9.3 s |

| Cause | Fix | Test |
| --- | --- | --- |
| Once the listed locations were down, a healthy primary searched its own site for an unlisted copy. That asks the slow volume up to five times in turn, and fetches took up to 10.2 s. | The search starts after 2 s if those locations are silent, and asks once unless it finds something. | `TestUnlistedCopyIsFoundWhileTheListedSiteIsSilent` |
| A fetch skipped a site that was down, and waited for another that was then cut off. A read that joined it failed, although the first site had returned (P2). | The fetch is repeated if a location that was unreachable at its start has returned. It still first waits for the other. | `TestFetchReturnsToASiteThatWasDownAtItsStart` |
| The recorder was wrong ("all or nothing"). An unlink in a cut gave EIO, and `os.Remove` then returned the ENOENT of its `rmdir`. The history said that the preceding copy had no effect. | The recorder calls `unlink`, as its other removal does. | None |
| The mount kept one failed read per chunk. The failure of the read-ahead replaced the reader's, so the kernel's repetition was not refused. | It keeps each. | `TestOnlyTheImmediateRepetitionOfALongFailedReadIsRefused` |

**The first guess was the slow primary again.** A log of each read over 3 s showed that nearly all had a healthy one.

## The audit after a restore

It did not recur. After each of four `restore-servers` with slow volumes, `fsck` passed within 23 s. [A verification could miss moving copies](verification_misses_moving_copy.md), which may explain the seven, but that is not shown.

## `fsck` with slow volumes

Three runs had a machine of 32 cores, 11 volumes per site, and `--faults 50 --load 0.5 --slow-volumes --upgrade-from BINARY --old-frames 200`. Each stopped at its first `fsck`, after 7 faults of which one had corrupted a volume. None had a violation until then.

| Build | `fsck` of 5 GB |
| --- | --- |
| b765b3b7 | Reported intact copies as lost; [fixed](verification_misses_moving_copy.md) |
| e365b8c5 | Reported the corrupt fragments, and no later call passed within the run's 2 minutes |
| bb46afc3 | One call did not end within the 2 minutes |

A log of each request confirmed the guess. A verification was canceled whenever its volume was silent for about a second, and then repeated its whole batch there. The slow volume needed 30 s for
650 fragments, and lost up to 30 s of work at a time. The other volumes had answered after 6 s.

Each row adds a change. All ran on 7 saturated cores and tmpfs. The first call reports the corrupt fragments, and the second must pass within 2 minutes of the first one's start.

| Change | First call | Second call |
| --- | --- | --- |
| None | 112 s | Timed out |
| A verification ends only once its volume is down | 54 s | 61 s |
| It reads up to 17 copies at once, and reuses their buffers; two runs | 36 s, 44 s | 32 s, 17 s |

A volume with saves [reads one copy at a time](../repair-and-saves.md) for background work. With one read in that queue, a verification waited for every rebuild's read before each of its own.
The 16 further reads are shared by all verifications of a volume, so a client's read waits behind at most that many more. That cost was not measured on hard disks.
The tests are `TestVerificationOnSiblingOutlastsSilenceButNotAnOutage` and `TestVerificationQueuesSeveralReadsAndReportsEachCopy`.

## The whole run

    shotfs bench faults --topology internal/devcluster/topology/three-sites-striped.yaml --faults 50 --load 0.5 \
        --slow-volumes --upgrade-from BINARY_OF_846fced --old-frames 200

It stores 14 GB. Each row is one run on tmpfs, and on 7 cores unless it says otherwise.

| Build | Duration | Result |
| --- | --- | --- |
| 712e7ed6, with only the first change to verification | 11 minutes | 3 violations of P5: a read at a cut-off site, and two renames of 10.1 and 15.0 s |
| 141976cc | 8.4 minutes | No violation. The longest wait in an outage was 8.4 s |
| 141976cc, on 32 cores | 4 minutes | [A lost update](retry_commits_under_own_mounts_lock.md), and no other violation |
| 8489b18c, which fixes that, on 32 cores | 4 minutes | No violation. The longest wait in an outage was 8.3 s |

**Open: calls stall after a retirement on saturated processors.** Those renames began just after `site retire`, when the repair of the lost site's copies starts and the run adds a site.
The first guess, a compiler on the same cores, was wrong: the passing run also had renames of 14 s and lookups of 13 s at that point. They needed no lost site, so the bound of 10 s did not apply to them.
In a repetition of that fault, 110 to 160 threads were runnable on the 7 cores. Volumes used 4.5 cores, the link emulator and the bucket 0.8 to 1.7, and all meta nodes under one.
Repair is paced by link, not by processor time. So this run can still fail on so few cores.
