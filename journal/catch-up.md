# Catching up after a long cut

Targets: saves wait for a catch-up instead of failing, and a site imports 200,000 records a second. **The first is met, and the second is missed.**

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

## What a catch-up in one step needs

It was designed, and not built.

1. **The net change.** Pebble cannot list the keys that changed since a point: compaction drops tombstones and sequence numbers, and a snapshot does not outlast a restart. The source needs a log of changed keys for the whole cut, which costs every write.
   A whole state is ten times larger than a day's records.
2. **The site's own commits.** They continue during the transfer, and share keys with the imported ones: parents' times, leases' counters and every ancestor's totals. So the source must import them and send a further
   difference, in rounds, as in the live migration of a virtual machine, and the last round must pause the site's commits.
3. **One atomic step on every replica.** Tables of 30 GB must be staged through the Raft log, survive a replica's checkpoint, and be ingested together. Today's installation replaces range by range, and the site serves nothing meanwhile.
4. **The records too.** `watch`, placement and third sites read the stream, so its 450 bytes per record cross the link in addition. At 1 Gbit/s the records alone allow 280,000 a second, and both together perhaps half of that before compression.

[deletion-in-a-cut.md](deletion-in-a-cut.md) gets its safety without that step. The step would remove its price, the refusal of deleted versions during the catch-up.
The alternative for the rate alone is to apply the effects of different inodes in parallel, and only those on shared keys in order.
