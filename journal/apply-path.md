# The apply path

Targets: 30,000 commits a second at a site of three voters, and a catch-up at 200,000 records a second. At 846fced one goroutine
decoded, read, planned, encoded and committed every entry. **The first target is missed**; the last section says what stands in the way. [catch-up.md](catch-up.md) has the second.

## Roofline

A small new file is about 450 bytes of record, 7 point reads and 9 keys, two of them deletions.

| Resource | Cost | Ceiling |
| --- | --- | --- |
| Pebble's commit of 8 sorted keys, on one goroutine | 6.3 µs (17.7 with flush and compaction) | 158,000/s |
| A link of 1 Gbit/s | 450 bytes | 280,000/s |
| One fetch of 8 MiB per round trip of 250 ms | | 75,000/s per stream |
| 2,048 admission slots, each held for a round trip | | 8,000/s at 250 ms; 25,000/s at 80 ms |
| The apply goroutine at 846fced | 71 µs per commit, 32 per import | 14,000 and 31,000/s |
| The leader's engine goroutine at 846fced | 35 µs per commit, 11 per import | 28,000 and 90,000/s |
| The placement feed, 64 KiB per 20 ms | | 7,000/s |

So five limits lay below the first target, and removing only the best known one could gain little.

## Each change

`BenchmarkApplyCommits` and `BenchmarkApplyImports` run one replica from its Raft log to its state. They ran on 5 cores of a busy machine, where
rates vary by a third and CPU times by a tenth. The other rows are profiles of two sites of three voters on those cores, in CPU µs per commit, one run each.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The pipeline: decode and read ahead in parallel, apply to memory, commit on another goroutine (5a126c7) | Commits/s | 15,600 | 32,200 |
| | Imports/s | 32,400 | 103,400 |
| | CPU µs per commit; per import | 93; 58 | 96; 36 |
| Read clustered keys with one iterator | CPU µs per commit, three pairs | 88, 104, 100 | 75, 78, 79 |
| Tasks neither check nor encode their mutation | The engine's tasks | 18.6 | 6.2 |
| | The event loop, which now encodes | 16.7 | 22.3 |
| The leader reads only the directory's owner before it proposes a save | That prediction | 32.3 | 1.5 |
| Tasks that await an acknowledgement are skipped | `resumeTasks`; the second figure is from 32 cores | 14.8 | 6.4 |
| Settings are decoded once, not in each request | That decoding | 11 | Not measured alone |
| Slots grow with the rate | Commits/s of a model that orders 20,000/s, at 250 ms (`TestSlotsCoverALongRoundTrip`) | 8,200, computed | Within 5% of 20,000 |

The changes to the catch-up were measured only together:

- The source decodes only the effects that add a version, and reads inline bytes in key order.
- It used to sleep for 1 ns between segments, but nothing woke the event loop, so an idle source sent 256 KiB per tick of 25 ms.
- The next fetch starts at once instead of at the next heartbeat, and grows to 32 MiB on a fast link.
- The recipient unpacks segments in parallel, off the engine's goroutine, and keeps 12 imports in flight instead of 4.

## Whole sites

A machine with 32 virtual cores ran every process, the Go client included. The builds alternated, three runs each. The commit rate is that of two sites of three voters, 80 ms apart,
with 8,000 saves of new 16-byte files in progress for 16 s. The catch-up has three sites of one voter, 1 Gbit/s and 667 commits/s meanwhile. Its rate is the slope of
the backlog, and its time includes reconnecting. `BenchmarkCommitRate` and `BenchmarkCatchUpRate` in test/sites are these workloads without the publishes and the 667 commits/s.

The two pairs do not compare with each other: on the busy one the host took 2.5 to 6.6 of the cores away.

| Host | Build | Commits/s | Publish p99 meanwhile, ms | Backlog | Catch-up, s | Records/s |
| --- | --- | --- | --- | --- | --- | --- |
| Busy | 846fced | 7,684; 7,178; 8,262 | 1,520; 1,056; 1,541 | 480,000 | 23.4; 23.9; 24.1 | About 25,000 |
| | Everything (f3dc3b1) | 12,230; 12,380; 13,049 | 714; 709; 595 | 480,000 | 8.1; 7.8; 7.0 | 95,000 to 110,000 |
| Quiet | Only the pipeline (5a126c7) | 12,166; 14,007; 14,665 | 631; 302; 309 | 700,000 | 14.8; 15.0; 14.8 | About 65,000 |
| | Everything but the clustered reads | 18,346; 17,459; 18,372 | 439; 520; 469 | 700,000 | 9.3; 10.0; 9.4 | About 115,000 |

A third pair, on a quiet host, compares the release with everything (8b91447), with 8,000 operations in progress and three runs each in turn. The release made 9,311, 9,979 and 9,632 commits/s
with publish p99 of 1,941, 981 and 1,751 ms. This design made 20,585, 19,554 and 16,653, with 410, 427 and 443 ms; the host withheld some CPU time in the last run.

The six-site `bench deliver` with frames of 250 KB, in the same rounds, did not change: publish p99 was 521, 537 and 516 ms before, and 504, 580 and 528 after. The median shot took
2.96 to 2.99 s before and 3.17 to 3.89 s after, from 12 shots per run. That difference was not traced.

A publish from the site that is catching up took 640 to 700 ms at the median, against 540 to 590 at 846fced and 280 with the pipeline alone. The likely cause is the 12 imports ahead of it. That was not isolated.

A wrong guess: the pipeline doubled the replica's rate, so it should have doubled the site's. It still had the 2,048 slots, and the leader's engine behind them.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Plan on the leader and replicate the effects | The leader would have to plan against uncommitted state and discard it at each change of term, and the log would need a second format below version 5. Followers would save their reads and planning, an estimated 30 of their 210 µs. The leader's serial work would stay |
| Read ahead by running the planner speculatively | It predicts every operation, but plans twice. A list of keys costs 1.4 µs |
| Commit consecutive batches concurrently | Pebble's API cannot order two commits without waiting for the first. Splitting one batch would let a flush store half of it |
| `L0CompactionThreshold` 4 instead of 2 | On 600,000 commits, compaction fell from 18.7 to 13.0 µs and reads rose from 12.4 to 14.3. That is 2% of a commit in all, and every lookup would search more levels |
| Filters in the last level | Not measured. A table has one filter block, of megabytes at that level, so a cache that cannot hold them all would read far more than the 16 KiB of a data block. New chunk IDs start with their time, so the costly absent key now lies beside recent ones |
| Generated protobuf coders | Not measured. Decoding and encoding are about a seventh of all CPU time, and a coder that is not regenerated drops new fields silently |
| 8,192 slots at all times | A slow site or link would queue four times as much ahead of a manifest |
| Slots from the count of unacknowledged records, or from the heartbeats' round trip | Both rise with the queue that they should bound |
| A shorter pause between placement's batches | Not changed: a site still reports at most 5,120 files a second to one owner. The pause protects publishes (placement-churn.md), and that trade was not measured again |

## Derived state

`Machine.FinishBatch` runs once per batch, and stores the leases' counters. Totals per directory can be accumulated in `flushInodes`, which sees every
changed inode, and written there. Replicas end their batches at different entries, so a planner must read such a value from memory, as `findLease` does.
`TestStoredBytesDoNotDependOnBatches` checks that.

## Multiplexed mutations

While a connection has 16 mutations in progress, they share one stream in batches, from the client to its replica and from there to the leader. An interceptor does that, so
failover and the test for a send in doubt are unchanged. A server that lacks the stream refuses it before any call has been sent.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Multiplexing, one run on 4 busy cores | CPU µs per commit: the client; the leader; its two followers together | 363; 315; 450 | 330; 284; 409 |
| Encoding a record reuses the sizes from the check of its length | µs in `size`, on the apply goroutine | 2.5 | 0.65 |
| Slots allow a queue of 200 ms. Measured with 6,000 fixed slots, one run on 32 busy cores | Commits/s; publish p99, ms | 14,400; 602 | 16,800; 559 |
| A relay neither checks the mutation nor starts a goroutine; slices of 16 entries | Not measured alone | | |

Everything together, on a quiet machine of 32 cores with 8,000 saves in progress, in the order old, new, new, old, new:

| Build | Commits/s | Publish p99, ms | CPU µs per commit, of all processes |
| --- | --- | --- | --- |
| 9956fd92 | 16,572; 19,298 | 776; 419 | 1,391; 1,227 |
| 0a0f315c | 20,597; 21,179; 20,704 | 383; 477; 397 | 1,108; 1,094; 1,115 |

The origin's apply goroutine was then 82 to 84% busy, at 37 to 39 µs per commit.

The wrong guess was that unary calls were a fifth of all CPU time. They were a tenth: most of what the profile showed below them was protobuf, and the
garbage collector's assists, which fall on whatever allocates.

The slots had capped the rate with 3 cores in 10 idle. Batches and syncs at both sites double a commit's latency before anything is saturated, and the limit took that for a queue.

An independent tester, a model, ran 128 writers that append, create exclusively, rename, replace and remove, at two sites of three voters and a read replica. In three runs, 23 faults killed, paused, stopped or erased a meta node.
One run mixed this build with 846fced, and one had the race detector. None of 74,000 operations failed, ran twice or was lost, and the replicas' state hashes agreed. The clients of a site shared one certificate.

## What stands in the way

**30,000 commits a second.** Two limits lie below it. The last runs need 38 µs on the apply goroutine and 1,100 µs in all. These details are from the run with 6,000 slots on a busy host, at 17,700 commits a second.

1. The origin's apply goroutine was 87% busy, which is 49 µs per commit. It computed for 34 µs: planning 13, encoding and hashing the record 7, its effects 7, and encoding inodes 3.
   It waited 8 µs for reads. The target allows 33 µs in all.
2. The processes together used 1,200 µs per commit, so 30,000 a second would need 36 cores, and separate machines were not measured.

| Process | CPU µs per commit | Largest parts |
| --- | --- | --- |
| The Go client | 297 | A third is garbage collection, mostly of the stacks of 8,000 goroutines; three queries per save |
| The leader | 272 | Apply, protobuf, compaction, the placement feed |
| Its two followers | 364 together | Apply, relaying, lookups, compaction |
| The other site's three voters | 272 together | Apply, compaction and the feed |

Protobuf is about a fifth of all that, and two fifths of the apply goroutine's time. Generated coders are the next step, but they must produce the same bytes as the
release's library for as long as a group has replicas of both builds, since each hashes the record itself.

**200,000 records a second.** See [catch-up.md](catch-up.md#precomputed-creations).

A namespace larger than memory was not measured. Reads ahead should then overlap their waits for the disk, 8 to 16 at a time.
