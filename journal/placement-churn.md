# A rule over 5 million files

The target is that applying, changing and withdrawing the rule raises publish p99 by at most 10%. **It is missed:** in the
latest run p99 rose by 11% with kills, and by 30% between them. [Placement](../docs/placement.md) has that run.

## First attempt: a call per file

Publish p99 went from 394 to 582 ms. These runs used three sites 80 to 120 ms apart. Each site had three meta nodes and three volumes on two
8-core virtual machines, and a seventh machine held the mounts. Files have 256 bytes and were really saved, 6,000 a second.
Each figure is from one run.

### Pacing location changes

| Pacing | Files | Files/s | Publish p99 |
| --- | --- | --- | --- |
| Fixed, up to 16,000/s (GOGC=100) | 200,000 | 8,500; 2,000; 7,800 in the three phases. The slow one is unexplained | 19.9, 0.9 and 10.4 s, through one mount per site |
| Adaptive: half the batches may meet 50 ms of queueing (29b2337, GOGC=300) | 5 million | 6,200 to apply, 8,500 to change | 27 and 44 s through one mount; 1.7 s through three |
| Adaptive: one in ten may meet 30 ms (3da274d, with the faster scan of e4f15b2) | The first 480,000 of 5 million | 3,800 | 6.7 s through one mount; 582 ms through three |

The receiving site's machines were 80 to 90% busy in the first two. A profile of its leader had no dominant cost: 29% in
point reads of inodes, 15% in compactions and 12% in applying records. Each small file also takes three calls between volumes
and the leader. Backing off further would trade hours of alignment for the remaining 150 ms.

29b2337 has five more changes, whose gains were not measured separately. A location change skips the chunk index when
the inode has the chunk's only extent. Transfers under 4 KiB share bandwidth grants. A sweep, which every policy change starts,
is rate-limited. A stability command collects 256 entries instead of 1,024. `fsck` has 16 batches in flight instead of one.

### The timeouts

The full run ended during the withdrawal, after 26 publishes had exceeded 60 s. We expected a lagging stream, but the lag
was under 20 records. The same load then ran twice at once, through one mount per site and through three: p99 was 37.5 s and 1.7 s.
In the first, 151 threads were waiting for the kernel's directory locks, in `renameat`, `openat` and `statx`.

A rename holds its directory's lock until a second site has the record, and the workload publishes about five manifests a
second into one directory. Through one mount that is close to saturation with no rule change (p99 2.4 s), so any added delay
makes the queue grow without bound. The workload now defaults to four mounts per site. That avoids the limit and does not remove it.

### Correctness

The servers finished the withdrawal without the workload's overwrites and renames. On the way, a meta node and a volume
were killed six times, each site's leader among them, and once every server was killed for an upgrade. No wrong read was reported.
After each phase the independent scan found every file aligned, and it never saw a version in fewer than two failure domains.
The final check of the copies on the volumes ran only at 200,000 files, where it passed.

### Other findings

- A volume padded each record to 4 KiB, so these files took 41 GB per site instead of 2.6.
- The first version of the workload placed the files at the site that already had their second copy, so one phase moved nothing.

## Second attempt: batches

96d3b55 has the first five changes. Their gains were not measured separately, because the development machine was losing half
its CPU to its host. With the later ones, files move at 11,600 to 13,900 a second, against 3,800 before on other machines.

| Change | Reason |
| --- | --- |
| Files of up to 4 KiB are copied 256 per call | Each took three calls. A batch handles no failure: what it leaves goes the old way |
| Small records share a block | The loaded cluster takes 8 GB; the padding alone was 80 GB |
| A chunk ID starts with the time | Every chunk index was read and compacted at random |
| A location effect omits the ID of a first chunk, and a record's inodes are read with one iterator | The ID was more than half of the effect, and point reads were 29% of the leader |
| The pacer sees only the mutation's latency | It took the round trip to a farther confirming site for queueing. That may explain the slow phase above |
| The deletion queue is trimmed 1,024 entries per command, not 65,536 (a40ee33) | A publish waits for the command in front of it |
| Batches in flight are limited to the round trip's worth plus two (4698bdb) | See below |
| A volume confirms copies with one iterator (ba3aacf) | Those reads fell from 35% to 20% of the volumes' CPU, though with half as many kills |

The pacer had a lowest rate and allowed 32 batches in flight, so an owner slower than that rate kept 4,096 changes in front of
every commit of a publish. Each rename then held its directory's lock for longer than the interval between manifests. We take that
for the cause of the 26 timeouts. It was found by reading the code; the old run was not reproduced.

### Runs

| Run | Result |
| --- | --- |
| Saving the files, on the overloaded machine | 1,400 a second, so an hour for 5 million. The workload now loads them in a minute, in the order of one client's import |
| 250,000 files without kills, 32 cores (0f264df) | 14,000 to 16,000 files/s; p99 417 ms without a change and 446 to 508 ms with one |
| The same with a target queue delay of 6 ms, and of 12 ms with kills, instead of 30 | Neither finished its first change within the run's 105 s. The host was delaying the CPUs, and such a target takes that for queueing |
| 5 million (0f264df), a kill every 20 s | 5,000 files/s; stopped. Rebalancing passes read the namespace through each restarted volume, which was half of the meta nodes' CPU (fixed by 022b64d) |
| 5 million (fc72aa4), a kill every 20 s | 7,000 to 11,000 files/s; stopped for lack of time. Each kill restarted a rebalancing pass |
| 5 million (62de94c and the iterator of ba3aacf), a kill every 40 s, half the frame rate | Clean, with 36 kills. p99 rose from 543 to 904 ms, and between kills from 396 to 570 ms |

### Rate against latency

279f57e with other values of `minBatchInterval`, on a quiet 32-core machine, without kills. One run each, with 480 publishes
without a change and 331 to 748 with one.

| Interval | Files | Files/s | Publish p99 without and with the change |
| --- | --- | --- | --- |
| 100 ms | 40,000 | 2,400 | 398 and 408 ms: 3% more |
| 50 ms | 70,000 | 4,800 | 395 and 410 ms: 4% more |
| 10 ms | 130,000 | 14,000 to 19,000 | 397 and 467 ms: 18% more |

We chose 50 ms: publish latency matters more than the 17 minutes per phase that 5 million files then take. The clean run above used 10 ms.

## Third attempt: the full load at 50 ms

**Batches and reads.** A batch went to one volume and bypassed its fetcher, so a concurrent read moved a chunk twice. 8715fba
splits each batch by primary. That volume joins running fetches and registers its own, which a read can join and promote. With
three volumes it triples the calls per batch; its cost was not measured separately.

| Run, at 600 frames/min with a kill every 20 s | Files/s | Notes |
| --- | --- | --- |
| 8715fba on 18 cores | 2,900; stopped | The cores were 91% busy. Volumes used about 7 of them, half for rebalancing passes that found nothing |
| 48e7e99, which limits such a pass to 16,384 copies/s, on 18 cores | 2,900 | Volumes used 4.4 cores. We expected faster moves, but the cores stayed 91% busy |
| The same run, after it was given all 32 cores | 3,800 to 4,100 | Clean, with 190 kills: [the full run](#the-full-run) |

At this kill frequency, elections delay more than 1% of publishes and so decide p99. The figure between kills shows the rule's own
cost better. It was 486 and 504 ms in two phases and 667 ms in the third, which ran beside fault tests at a load average of up to 270.

### The full run

    shotfs bench churn --bulk-load --kill --files 5000000 --rate 600 --round 20s --frame-size 70KB

This applies, changes and withdraws a rule over 5 million files of 256 bytes. Meanwhile there are 20 publishes, 20
overwrites and up to four directory renames a second, and a meta leader and a volume are killed every 20 s. A phase before and one after
have the same load and kills without a change. `--bulk-load` writes the files and their chunks directly into the stores.

One run: three sites 80 to 250 ms apart with four mounts each, all on one 32-core AMD EPYC virtual machine, on tmpfs, with
`GOMAXPROCS=8`. Other tests shared the machine, most during the withdrawal and least in the last phase. The first phase and
the first two minutes of the second had only 18 cores.

| Phase | Aligned after | Publishes | p50 | p99 | p99 between kills |
| --- | --- | --- | --- | --- | --- |
| No change | | 2,400 | 300 ms | 1,050 ms | 465 ms |
| Apply | 1,208 s | 22,687 | 308 ms | 1,140 ms | 486 ms |
| Change | 1,232 s | 23,289 | 322 ms | 1,110 ms | 504 ms |
| Withdraw | 1,321 s | 24,719 | 352 ms | 1,240 ms | 667 ms |
| No change | | 2,400 | 253 ms | 1,030 ms | 414 ms |

With 190 kills there was no wrong read or failed operation, and the slowest publish took 2.2 s. An independent scan saw no
version in fewer than two failure domains and found every file aligned, and every instance then passed its checksum.

Over the three phases publish p99 rose from 1,050 to 1,170 ms. That is 11%, and 30% between kills, so **the target of 10% is
missed**.

## What remains

A moved file costs each of the nine replicas about 28 µs in its one apply thread: an addition, a drop, and the drop's garbage.
At 10 ms that thread was 35% busy, and garbage is collected in a burst every second. All 30 server and mount processes also shared 32
cores, at a load average of 40 to 50. A publish passes several commits, and the pacer allows 30 ms of queueing, so the median rose by 79 ms.

- A fifth of the apply time was one random read per collected drop. c6c209c removes it; its gain was not measured.
- Sites that a drop does not concern could skip its garbage. Not built: a restored site copies a peer's garbage tables.
- The pacer sees the queues of its own site and the owner's, but not of a third site. That site collects a backlog during its election.
- The check behind a residency rule's `enforced` keeps its progress in memory. Each new leader scanned the 5 million files again,
  on up to two cores, in the phases without a change too. Not changed: a site rarely gets a leader every minute.
