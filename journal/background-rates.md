# Placement and expiry at ten times the peak

400,000 files a minute are 6,667 saves a second. Each may need a location report, and each replacement or removal expires later.
[small-files.yaml](../test/fleet/small-files.yaml) offers that rate, and its report has the backlog of each step below, from one sample a second.

| Step | Ceiling before | Change | Result |
| --- | --- | --- | --- |
| The feed | One goroutine read every changed file, in pages of 64 KiB | While it is behind, up to 8 readers divide a page of 256 KiB | `BenchmarkFeed` on 4 shared cores: 24,188, 22,504 and 23,609 saves/s before; 36,807, 39,838 and 35,680 after. That is one chunk per file, all in memory |
| Location reports | 12,800 to 25,600 a second while saves arrive, by the pacer's constants | None | |
| Expiry | One page of 256 per commit and pause of 10 ms: below 6,667 a second once a commit takes 29 ms | Four pages in flight, which start 10 ms apart | In virtual time with commits of 100 ms, more than 6,667 a second; 2,300 by the old formula |
| Restarts of the expiry scans | Twice a second, over the tombstone of every entry that had expired since the last compaction | A restart waits 100 times as long as the last read took, up to 30 s | Not measured alone |

The feed keeps its pause of 20 ms once it has caught up, and the pacer its interval for a rule change. Neither limits the rate of saves.

With nine meta nodes saturating one machine at 3,200 to 4,300 commits a second, half of them replacements, the last version expired 0.2 to 0.4 s after it
was due ([the run](namespace-scale.md#commits-on-a-namespace-that-exceeds-the-cache)). The collector polls every 0.5 s.

Every site's feed reads every changed file, also where no rule concerns that site: 5 to 8% of the meta nodes' CPU time in that run.
Deciding from the record alone was not built.

## On separate machines

One run of ed54b337, which has the change to expiry but not that to the feed, on 92 machines of 4 cores; `lon`'s voters had 8. 128 kernel mounts saved frames of 8 KB. No read was wrong.

| Offered, files/min | Saves that missed 20 s | Publish p50, p99 | Most records behind the feed | Most files queued for placement | Latest expiry |
| --- | --- | --- | --- | --- | --- |
| 200,000, for 30 s | None | 462, 1,680 ms | 997 | 0 | 0.7 s |
| 400,000, for 60 s | 25% | 706 ms, 42 s | 1,707 | 0 | 1.0 s |
| The same with a third location | 30% | 760 ms, 41 s | 2,355 | 9,114, then 1,719 | 1.0 s |

**The target is missed, at the creates.** Placement and expiry kept up with what was saved, which was less than was offered. The second load's last saves overlapped the third, and
one site's placement queue had not emptied 40 s after it, while late saves still arrived.

The mean save spent 3 s in `open` and 0.26 s in `close`. The kernel serializes a mount's creates in one directory, and each needs a lookup, so 60 a second allow 17 ms for one.

| `lon`'s meta nodes, at 400,000 | Cores | Idle | Mean read, with its barrier |
| --- | --- | --- | --- |
| The leader | 8 | 18% | |
| Two followers | 8 | 42 and 46% | 12.5 and 12.9 ms |
| Three read replicas | 4 | 18 to 22% | 26 to 42 ms |

Half of the writers finished within 72 s, and the last after 202 s. We infer that those were the clients of the read replicas. One of these spent 0.64 cores applying and 0.5 compacting,
so a barrier there waits for the apply goroutine. The slowest publishes had passed every server stage within a second, and then waited at their reader at `lon`.

### With eight cores for the read replicas

One run of f99868f2, on the same plan. No read was wrong.

| Offered, files/min | Saves that missed 20 s | Half of the writers; 90%; the last had finished at | Publish p50, p99 | Latest expiry |
| --- | --- | --- | --- | --- |
| 200,000, for 30 s | None | 30.4; 30.4; 30.5 s | 457, 880 ms | 0.5 s |
| 400,000, for 60 s | 3.6% | 69; 76; 185 s | 1.1, 3.2 s | 3.4 s |
| The same with a third location, beside the previous load's last two writers | 4.7% | 76; 79; 81 s | 2.1, 8.4 s | 9.1 s |

The inference was right: a replica's mean read fell to 14 to 25 ms, and the misses to a seventh. **The target is still missed, now at `lon`'s leader.** Nine in ten writers had finished after 76 s, which is about 315,000 files a minute.
The leader used 5.0 of its 8 cores, beside the tunnel, and its Raft commits took 154 ms on average. Its profile has 1.1 cores in its callers' requests, 0.6 applying, 0.6 compacting and 0.3 in the replication engine,
so no one goroutine was saturated by CPU time alone. Larger machines were not available. With a third location, `mtl`'s placement queue stayed at its limit of 16,384 files, and emptied 35 s after the load.

Two finds were not followed up:

- Two of 22 machines finished after 171 and 185 s, while they and the servers were about half idle or more, and the next after 77 s. Their saves waited to start and in `open`, so a mount with a backlog of creates can become slower still.
- The inline budget was spent, and 290,000 of 309,000 commits at `lon` were first refused inline, at 0.3 ms each.

## An independent test

A tester, a model, ran [its fault runs](apply-path.md#multiplexed-mutations) with `keep_versions: 1s`. Two of them had a build whose prefetcher is always on, through four checkpoint installations and several shutdowns.
No node crashed, and no expiry was overdue at the end. The race detector reported nothing there, or in a catch-up of 9,000 records. No rule placed files, so the feed's parallel readers had no transfers to offer.
