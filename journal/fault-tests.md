# Single faults and long runs

Random fault runs check promises. `test/faults` adds what they cannot see: time bounds, what the disks hold, and the
operator's procedures. Most passed at once. These are the faults that the tests and the long runs found.

| Found by | Fault | Fix |
| --- | --- | --- |
| 1 of the first 10,000 seeds | A restored site replayed appends whose earlier inline bytes its peers had collected, and held a log with lines missing. | First, answering such a fetch as trimmed, which forces a state transfer. It worked, but sending merged chunks whole (1343b04) needs no transfer, so that stayed. |
| 1 of the first 10,000 | A site added another, and was restored before anyone else knew. It recovered without asking the new site, and forked. | A new site copies no state until a second site lists it (75e6e06). |
| 2 of the next 4,400 | Chunks under a lease that a restore had lost stayed until the site granted another lease. | A recovery grants and ends one lease (b623380). |
| 3 of the next 10,000 | After a restore without `--restored`, a site that had forked its stream imported other sites' records that depended on the lost branch. Applying them failed fatally. | While it recovers, such a record waits until a peer has confirmed the own stream by hash. |
| 1 of those 10,000 | None: the only member acknowledged a commit, and a site was added before the check ran. | The check ignores a site whose addition depends on that commit. |
| 1 of 65,938 lookups, under overload | `stat` returned size 0. A truncating open had failed with ESTALE, and the mount applied its retry to the thread's next call. | The mount checks the thread's system call (465b2f4). It cannot for a process that it may not inspect. The ESTALE itself probably came from a retry that expired during a long wait for a directory lock; a retry now lasts while its thread is in open, but that case was not reproduced. |
| A full-disk test | A leader with a full disk returned ENOSPC although two voters had space. | It has the caller retry (b896a47). |
| The same | A leader elected on full disks never served reads: followers refused its first entry, and replication proposed a bootstrap in every term. | Full followers accept a full leader's entries, and the bootstrap is proposed once. |
| The same | Saves succeeded on a "full" disk. Under root, FUSE passthrough bypassed the injected write errors, so only `statfs` had ever been tested. | The injector clears the flag. A log write that gets ENOSPC now waits, as on a stalled disk, where Pebble would end the process. |

The simulation kept stable records for 1 s and production keeps them for 10 minutes, which had made the first fault
rare. Half of the seeds now keep them for 15 s.

## Catch-up after a long cut

400,000 bare records catch up in 19 to 22 s on 32 cores. Two runs through mounts were far slower per record.

| Run | Backlog | Result |
| --- | --- | --- |
| Six sites on separate machines; the cut-off site's three meta nodes and three volumes share 4 vCPUs | 722,000 records | 2,700 records/s net; stopped after 3 minutes |
| Three sites and the load on one machine with 8 vCPUs, placement paused | 142,000 records | 34 s, 4,200 records/s net |

In the first, the returning site copied files by its outdated namespace, and every report of a copy timed out, because a
forwarded change returns only after the catch-up. Placement now pauses while a peer is 20,000 records ahead (d3111d2).
The runs differ in hardware, so that change's gain was not isolated, and neither was profiled.

A wrong guess spoiled the first run: that `keep_inline: 0` makes small frames take the chunk path. They start inline and
are then moved, which added location changes. `confine_to` does what was intended. In that run, the other sites were
already at 85 to 90% of their processors. Around the tenth minute, when the lost site stops counting and repair starts,
forwarded renames began to time out; over the whole run 341 of 6,600 publishes missed. Repair is paced by link, not by
processor time.

A third run gave each of the returning site's meta nodes its own 8 vCPUs. The site was paused for 3.5 minutes while mounts
elsewhere saved faster than the peak, and resumed under the peak: 477,000 records took 24 s, with no change to the import code.
The guess that imports have a bottleneck under load was wrong. Profiles of the three nodes show 5.4 cores in use: 24% decodes
protobuf (most of it in the leader's receive path), 17% is compaction, 16% applies records and 9% inserts into the memtable.
The earlier runs did not have 5.4 cores to give. During a catch-up `sync` used to call the owner unreachable; it now reports
the backlog (adb95ac).

## Ten minutes cut off, and a site lost in mid-burst

The cut ran once, on 9f41a50, and the burst on 9f41a50 and again on fe599b4. The latest figures are in `docs/operations.md`.

The check of the cut first exited with 1. Its interval ends when the site has caught up, because P4 cannot hold before. Seven calls at
that site were in progress after the link returned, and ended with the catch-up, all with right answers. Six creates and locks took
12 to 17 s. One close, begun 15 s before the link returned, succeeded after 35.8 s. Failing them would meet the bound, but
the owner was reachable by then. The checker had no way to tell a catch-up from an outage, so an interval now has a
`reconnect_time`. Only a call that succeeds is excused, and only by a catch-up of at most 60 s; a call that fails keeps its bound.
The same history then has no violation, with longest waits of 7.5 s, and 29.1 s for a close.
That exemption was later removed, and [such calls now fail in time](outages.md).

The disk of the site with the off-site copies would have filled, so two of its volumes were killed in turn during the cut and
moved to another disk, which took 13 s each. No operation failed for that. One worker of `bench deliver` was stopped during
its final verification, so its site has no latencies.

The first burst had no violation and lost none of 32,183 frames, but reached only 27,000 of 40,000 frames a minute: the busiest
site's four mounts each saved about 85 a second. Each had the recorder's limit of 256 saves in flight, at 3.3 to 3.7 s a save.
That limit is not the likely cause. A mount's frames all go to one directory, where the kernel serializes creates, and each
lookup passes a barrier of [about 10 ms on this network](many-clients.md). This matches the rate, but no profile confirms it.

The second run kept the limit and gave that site 24 mounts on three machines, with `--burst-rate 1340`. The other sites had
four each, with 417, and all had `--load 0.2`. A save at the busiest site took 227 ms at p50 and 356 ms at p99.

| Fault | Start | Frames a minute before it | End of its interval |
| --- | --- | --- | --- |
| Power loss of the busiest site's servers | 50 s | 40,500 over 30 s | After 10.3 s, when `sync` passed there |
| Power loss of the site with its off-site copies | 100 s | 41,600 over 15 s, with the end of the backlog | After 12.0 s, likewise |
| The busiest site cut off, erased and retired | 150 s | 38,800 over 30 s | After 11.3 s, when `site retire` returned |

The second fault also killed that site's recorder, which was not restarted. So four histories are incomplete, and the last
fault came 3% below the peak, although the busiest site still saved its full 32,100 a minute. The check, with a clock
uncertainty of 50 ms, found no violation. Of the frames read back, 80,540 came from the erased site. The 959 saves of the burst
that failed all did so after its mounts were killed.

## Repair after a site stops counting

The site nearest to the busiest one was killed with about 500,000 files in the namespace, and `locationTimeout` was set to 12 s.
The other five ran the peak with 2 KB frames. One run each, the second row first:

| Small files in flight per site | Processors, busiest machines | Close p50 / p99 | Publish p99 / longest | Repaired in 20 s |
| --- | --- | --- | --- | --- |
| 2,048, as for pre-sync | 80 to 90% | 1,250 / 2,180 ms | 756 / 1,070 ms | 720 MB |
| 128 (ac45fa3) | 65 to 80% | 247 / 324 ms | 554 / 625 ms | 230 MB |

The earlier timeouts did not recur in either; reports of copies had since been made to yield to publishes (3da274d). But saves
waited behind the copies, because only links have priorities. The limit makes the repair of small files about three times
slower, and does not affect files of 2 MiB or more.

## A paused node

Raft's randomized timeout started an election after 0.5 to 1 s. Voters now campaign in turn from 0.5 s, as after a closed
stream (3d82557). The longest close went from 2.0 and 1.46 s to 1.38, 1.28 and 1.20 s. The cost: a leader that stalls for
0.6 s is now always replaced.

A paused volume had cost 3.6 s. After the failure detector changed (596224e), six runs gave 1.3 to 1.5 s and one gave 3.7 s.
Goroutine dumps of five of the fast runs support neither of two guesses:

| Guess | Observation |
| --- | --- |
| Timeouts add up over the hops. | The hops detect the pause concurrently. Saves are queued after 1 s and gone after 2 s. |
| The sweep that starts when a volume is down overloads a full site. | Three runs after a bulk fill had such sweeps, and no longer stall. |

In the slow run lookups took 1.2 s and inline publishes 3 s, although neither uses a volume. It has no dump, and its cause is unknown.

Those machines had almost no spare capacity. On 32 vCPUs, 20 runs with a killed or paused volume gave at most 1.4 s, and no
path through the volumes waits twice for one node. When the host withheld a third of that machine's CPU time, publishes took
5 s even after a killed follower, which otherwise costs nothing. So saturation is the likely cause of the 3.7 s, but unproven.

Meta failovers did have consecutive waits (ed493ef). The two commits compared also differ in other changes.

| Fault | Second wait | Before | After |
| --- | --- | --- | --- |
| Follower paused | A read that timed out on its open stream began its failover at the same node. | Longest lookup 0.81, 0.82 s | 0.42, 0.43 s |
| Leader paused | The successor's first fetch opened a bulk connection across the WAN. They are now kept open. | Longest publish 1.28, 1.38, 1.91, 1.93 s | 1.15, 1.23, 1.26, 1.30 s |

## The overwrite benchmark

Its first version polled another site for each new generation. With 1,024 pollers, the machine managed about 6,000 of
20,000 overwrites a minute. It now reads the previous generation, once.

## A changed test

The setup of `TestFullSiteEvictsCacheThenReportsUnmetObjectives` changed from prefetching to reading. With a volume that
refuses copies instead of evicting its cache, it fails at its first `wait`, so it still tests eviction.
