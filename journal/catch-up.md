# Catching up after a long cut

Targets: saves wait for a catch-up instead of failing, and a site imports 200,000 records a second. **The first is met. The second was reached in one run, without a margin, and only for new files.**

## Saves during a catch-up

A save counted its timeout from the start of the outage, and the outage included the catch-up ([outages.md](outages.md)). So after a cut of over 28 s, every save into the other side's directories
failed at once until the catch-up had ended, even one of a few seconds.

| Option | Verdict |
| --- | --- |
| Each save waits for its own `save_timeout` | Calls that queue behind one kernel lock would again add up their waits, for the whole of a long catch-up |
| Wait only if the predicted end is within the timeout | The rate of the first seconds predicts badly, and a wrong guess fails a save that would have succeeded |
| Timeouts count again from the site's return, while the backlog shrinks | Chosen. A backlog that stays the same for 4 s restores the age of the whole outage |

Only the age in the leader's error changed, so mounts of the release behave the same way. Other changes wait for 7 s, and only if they had already been failing at once: no call can wait for both periods.

Three sites of real processes, links of 8 Mbit/s, a cut of 32 s and a backlog of 30,000 records, one run each. From 2 s after the heal, each side saved 10 files a second into a directory of the other.

| Build | Catch-up | Failed saves | Slowest save |
| --- | --- | --- | --- |
| Before | 14.6 s | 238 of 248 | 0.2 s, of those that succeeded |
| After | 14.7 s | 0 of 253 | 12.5 s |

## The rate

[apply-path.md](apply-path.md) has the pipeline. On 32 virtual cores, three sites of one voter and links of 1 Gbit/s, a site caught up 900,000 new files, half of them in 1,000 directories, under 667 commits a second.
Three runs each, in turn. Times include 1.6 s of reconnecting, and the CPU times are from a profile of 2 s at the returning site.

| Build | Catch-up, s | Apply goroutine, busy | Of which the effects | Encoding inodes | Commit goroutine, busy |
| --- | --- | --- | --- | --- | --- |
| The pipeline, with totals and snapshots | 14.7; 13.2; 12.6 | 79 to 87% | 51 to 61% | 15 to 17% | 54 to 61% |
| With the three changes below | 13.5; 12.7; 13.2 | 78 to 79% | 55 to 65% | 2 to 9% | 37 to 42% |

That is about 78,000 records a second in both, so a day's 60 million records take 13 minutes (computed). The 115,000 of apply-path.md was measured on another build and with a smaller backlog, and the two were not compared.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Verify hashes and inline bytes while decoding | The effects fell from 6.7 to 5.7 µs in `BenchmarkApplyImports`, one run. None in the whole site | No |
| Encode a command's inodes on eight goroutines | 2.0 to 0.6 µs on the apply goroutine | No |
| Sort a batch while the previous one commits, and by table first | 7.4 to 4.8 µs on the commit goroutine, which is not the limit | No |

The wrong guess was that the serial work would fall by what was moved. The verification was the first to touch each record after another core had decoded it; the likely explanation is that the
cache misses moved to the effects. The apply goroutine needs about 10 µs per record, and 200,000 a second allow 5. No tuning of this design reaches that.

## Precomputed creations

A catch-up has four serial stages at the recipient, and 200,000 records a second allow each 5 µs. At 65,000 a second on a busy host they took:

| Stage | µs per record | Lower bound |
| --- | --- | --- |
| The engine: inbox and proposal | 5 | About 1, for a map entry and a copy |
| The apply goroutine | 14 | About 1: the hash chain, the parent and the lease |
| Sorting and the memtable | 9 | Pebble's skiplist, about 0.5 for each of 7 to 9 keys |
| The flush | 5 | Pebble's table writer, the same |

So the apply goroutine was only the first limit.

| Option | Verdict |
| --- | --- |
| Partition a command's records by inode, and apply the parts in parallel | Not built. It covers every kind of record, but names, a directory's history and the garbage queue are shared, and each needs a merge rule of its own |
| Ingest each batch as sorted tables | Not built. It removes the memtable and the flush, but each batch needs syncs and adds a sublevel to L0, so batches would take 100 ms or more, with local commits behind them |
| Apply what needs no state while decoding | Chosen |

A record that creates a file reads nothing but the settings, the parent and the lease. The decoding goroutine applies its other effects with the usual code, to a state whose
reads all fail. An effect that later needs the state therefore falls back to the serial path, and cannot store a wrong value. The apply goroutine checks that the settings are still the
assumed ones, copies the writes, and updates the parent, the totals and the lease. Unlike the earlier attempts, it then hardly touches the decoded record.
**Renames, removals, overwrites and expiries still take the serial path**, and a backlog of those was not measured.

`TestStoredBytesDoNotDependOnPrecomputation` compares the stores of replicas that precompute everything, nothing, and a random part from older settings.

These are CPU µs per record of the functions that each change affects, from profiles of `BenchmarkApplyImports -shots 1000` on 4 busy cores, two alternating runs each.
Rows marked * are sums over the benchmark's origin and its importer. The changes were in one build, so only the functions separate them.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| Precomputation | `importRecords`, on the apply goroutine | 11.8; 11.0 | 3.0; 3.3 |
| | `Precompute`, in parallel | | 10.0; 8.4 |
| The write log hashes a key when it is added, and probes linearly | `findWrite` * | 5.2; 5.4 | 2.5; 3.1 |
| Tables are sorted apart and concurrently, during the previous commit | `WriteTo` * | 7.5; 7.2 | 6.1; 4.6 |
| Batches of 2 MiB instead of 256 KiB, in which more writes replace each other | The memtable * | 22.5; 22.2 | 18.1; 18.2 |
| The same, and no compression in L0 | The flush * | 11.9; 11.6 | 9.6; 9.8 |
| | Compaction * | 32.0; 32.2 | 23.6; 23.1 |
| Totals go up one level at a time, once per batch (67d8e2af). **Removed** | Their sums and writes * | 3.3; 3.8 | 3.8; 3.4 |
| All | Records/s | 45,900; 49,000 | 66,900; 75,200 |

Entries are also decoded from the moment that Raft commits them, and 32 imports are in flight instead of 12. Those two were measured only with the rest.

Three sites of one voter on 32 virtual cores then caught up 1,500,000 new files under 667 commits a second, after a cut of over a minute.
The later backlog was written with four times as many saves in progress. The rate is the slope of one stream's backlog, divided by that stream's share. Times include reconnecting, and the backlog is sampled once a second.

| Build | Catch-up, s | Records/s | Busy: the engine; the apply goroutine; the commit goroutine; the flush |
| --- | --- | --- | --- |
| Before (9956fd92), one run on a busy host | 27.7 | About 65,000 | 32%; 90%; 60%; 34% |
| Precomputation, with batches of 1 MiB and a compressed L0 (bda6aa00), one run on a busy host | 12.9 | About 175,000 | 61%; 45%; 96%; 85% |
| Everything (0a0f315c), one run on a quiet host | 11.1 | About 200,000 | Not profiled; 45%; 88%; not profiled |

**Pebble now limits the rate**: its memtable takes one batch at a time, and one goroutine flushes. Splitting a batch would let a flush store half of it.
A publish from the returning site took 578 ms at the median and 1.2 s at worst in the last run.
At that rate a day's 60 million records take five minutes (computed), if compaction keeps up for that long, which was not measured.

An independent tester, a model, found no difference from the serial path. It ran the property test with 80 seeds, and with 40 a second one, which adds the raise to version 5, the backfill, quotas, seals and residency.
On three sites of three voters, one caught up 120,000 records under a quota and a snapshot, lost its leader meanwhile, and then had a voter's disk erased. A chain of 40 dependent pairs of saves appeared in order, and all nine replicas had one state hash.
It confirmed [an older bug](bugs/append_repeats_first_chunk.md).

## A second independent test

Another tester, a model, ran 24 writers on kernel mounts at three sites of three voters. They saved, appended, renamed files and directories between owners, linked, removed, took snapshots, sealed and purged, and each kept a local copy as its model.
One site was cut off for over 75 s in offline mode, and half of the trees had `keep_versions: 3s`. Its catch-up met leader kills and a second cut, and in some runs a restart of all its voters or placement rules. One run erased a voter afterwards.

In the four runs that reached the comparison, every tree and snapshot equaled its model, except that four writers stopped at the second cut and were compared between sites only. Quota totals and 12,000 to 23,000 `watch` events were the same at all sites,
also from a resumed cursor, and no read preceded its manifest. In three, the nine state hashes were compared too, and agreed. It found [an early drain of the offline backlog](bugs/new_leader_drains_backlog_before_catch_up.md), and the following.

**Fetches multiplied on slow links.** At 5 Mbit/s, `sync` once still failed 215 s after the heal, with a backlog of about 10,000 records per stream. Another catch-up took about 135 s, and applied nothing for 36 s of that.
A fetch of 8 MiB outlasted the 9 s of a call, so the next asked for records that were still queued. Those duplicates did not count as progress, so another 8 MiB was requested every 1.5 s. 846fced has the same timeouts.
A fetch that waits behind another stream on one link starts the same loop, which is possible below about 45 Mbit/s (computed).

| MB sent for a backlog of 18.4 MB at 600 KB/s, in `TestCatchUpOverSlowLinksFetchesEachRecordOnce` | One stream | Two over one link |
| --- | --- | --- |
| Before | 73.0 | 65.0 |
| A fetch waits for its response beyond the timeout | Under 23.1 | 53.6 |
| And while its source delivers full segments of any stream | Under 23.1 | 27.7 |
| And, if it is relayed, while any link does | Under 23.1 | Under 23.1 |

With the fix, the run on real processes took about 90 s, once.

Not fixed: `prefetch` of a tree whose versions expire within seconds can fail with a misleading cause, that a chunk has no intact copy or does not fit in the cache. Concurrent deletion is the likely reason.

## What a catch-up in one step needs

It was designed, and not built.

1. **The net change.** Pebble cannot list the keys that changed since a point: compaction drops tombstones and sequence numbers, and a snapshot does not outlast a restart. The source needs a log of changed keys for the whole cut, which costs every write.
   A whole state is ten times larger than a day's records.
2. **The site's own commits.** They continue during the transfer, and share keys with the imported ones: parents' times, leases' counters and every ancestor's totals. So the source must import them and send a further
   difference, in rounds, as in the live migration of a virtual machine, and the last round must pause the site's commits.
3. **One atomic step on every replica.** Tables of 30 GB must be staged through the Raft log, survive a replica's checkpoint, and be ingested together. Today's installation replaces range by range, and the site serves nothing meanwhile.
4. **The records too.** `watch`, placement and third sites read the stream, so its 450 bytes per record cross the link in addition. At 1 Gbit/s the records alone allow 280,000 a second, and both together perhaps half of that before compression.

[deletion-in-a-cut.md](deletion-in-a-cut.md) gets its safety without that step. The step would remove its price, the refusal of deleted versions during the catch-up.
