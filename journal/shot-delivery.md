# Why a shot of small frames took ten seconds

At peak, `bench deliver` took 3 to 4 s at the median and 9 to 11 s at worst to deliver 48 frames of 250 KB. The suspects were the CPU,
the links' queues and the lookups. The floor is the publish, one round trip and 0.1 s of a link: about 0.7 s.

## The trace

The benchmark now divides each delivery at its slowest site into the manifest, the frames that took 60 ms or more, the other frames and the
published version. It lists the stalled frames. The load was not the cause: three sites at 3,000 frames a minute, on four cores, gave 7.9 s.

| Delivery at peak, 846fced | ms | Manifest | Stalls | Other frames | Stalled frames |
| --- | --- | --- | --- | --- | --- |
| A median one | 4,010 | 269 | 3,424 | 108 | 16, of 211 to 228 ms |
| The slowest of a run | 11,247 | 301 | 10,898 | 47 | 43, of about 250 ms |

Nearly every frame waited for one round trip, so nothing was read ahead.

## Causes

| Cause | Fix |
| --- | --- |
| A name counted as fetched once it had been predicted. If the frame did not exist yet, or was rendered again, every frame in the window missed | A prediction records each version, and starts again at one that differs. Each name is used once |
| A sequence had one prediction, which any other read of it replaced | Four predictions, and steps are detected in a history of reads |
| A shot has four AOVs, and the first frame of each cost a round trip | The second AOV fetches the others of that frame, up to 2 MiB |
| One frame number per mount linked the AOVs, so a reader of another shot separated them | A history of frames, searched by directory |

## Results

`bench deliver --topology six-sites.yaml --mounts 4 --duration 15s`, on an otherwise idle 32-vCPU AMD EPYC VM, on tmpfs. The first two builds ran alternately.
A run has 12 shots and 6 re-renders, so its p99 is its slowest. No run had a wrong read. The first run on each new VM was short of CPU, with over 160 s withheld by the host:
that of 846fced, which reached 24,221 frames a minute, and the last row. The target of 2 s is met for re-renders, and missed for new shots.

| Build | Shot p50, s | Shot p99, s | Re-render p50, s | Re-render p99, s |
| --- | --- | --- | --- | --- |
| 846fced | 3.93, 3.76, 3.45 | 9.07, 10.8, 11.3 | None, 4.02, 4.76 | None, 7.15, 9.27 |
| The first three fixes, and one history of 64 frames | 1.76, 1.71, 1.44 | 2.54, 2.30, 2.22 | 1.73, 1.44, 1.58 | 1.98, 1.69, 1.98 |
| All four, in one run at the full rate | 1.85 | 2.67 | 1.45 | 1.67 |
| The same in a run that reached only 22,192 frames a minute | 4.24 | 8.75 | None | None |

One history of 64 frames was a wrong guess. A cached shot is read at 200 frames a second or more, and displaced the waiting reader's frames within a round trip.
In each of those runs one delivery still stalled at all of its first five frames. After the fourth fix none of the three slowest did, and all three were
at the site that renders the burst. There the frames that did not stall took 1.2 s together, about 30 ms each.

The fixes were not timed one at a time, but the trace separates them. The first two remove the stalls after the second frame of each AOV, up to 35 of them. The third removes two.

## What remains

| Part | ms |
| --- | --- |
| The manifest | 200 to 400 |
| Three round trips: the first AOV, the second, and the second frame | Up to 780 |
| The other frames. Each open passes a barrier, since files younger than 5 s are not delegated | 170 to 1,270 |
| One more round trip if the version has a copy of a frame, whose chunks have new IDs | Up to 280 |

Fewer round trips would mean fetching a shot on the evidence of one small frame, which every render task and every manifest of one frame also gives.
The largest part is now the open of each frame on a busy site. That its barrier is the cost is inferred from the lookups of the same runs, and was not traced.

## Real shots under `place_on`, on separate machines

fc50ca1 ran once on 198 virtual machines of 4 cores, at 7,000 real frames a minute under a rule for six sites. It did not keep up, and gave no figure.
Hosts withheld 10 to 22% of the CPU on average and up to 65% of one machine's. The network is a tunnel that uses the machines' own cores.

| Symptom | Cause | Change |
| --- | --- | --- |
| Pre-sync stored 200 to 500 MB/s per site, of 1,500. 4,000 files were queued, and up to a third of the pushes were declined | The backoff took any save over 50 ms for a slow disk, with disks 9 to 31% busy. One stall of 290 ms cost 12 s of recovery, and the chunks that waited at such a primary filled the site's window | Tried in 95b2e570 and removed: only a standing queue counts, as in CoDel, and stripes do not wait while spares can replace the slow disks |
| The mounts of `sel` waited 50 to 95% of the time, long after the load, beside idle volumes | One volume had 65% of its CPU withheld, and sent 60 MB/s throughout. Without instances every read went to a primary's cache, and every shot has chunks on every primary | A lagging primary's pushes go to a substitute |
| 1,112 failed rebalancing passes | A fragment was moved although another of its stripe was postponed, so its deletion was refused | It is postponed too |
| No result | A read that had started was not bounded by the timeout, and every result waits for the slowest worker | The benchmark abandons the read |

The first guess for the readers was the mount's disk cache. It is 11 to 15% of a mount's CPU time, and their "iowait" was the wait for FUSE. The files that were prefetched and not read
cost one call each: mounts loaded no more bytes than they had to read.

**Substitutes.** Letting everybody avoid a lagging primary was rejected, because two views of lag would fetch a chunk twice. The distributor decides and tells the primary, which forwards what it is still asked.

### Each change by itself

45 machines in three sites, with 2,000 real and 6,000 small frames a minute for 25 s, in 16 shots. `sel` is 240 ms away and has 14 volumes. Two of them were stopped
for 120 ms in every 200, and capped at 360 Mbit/s. The builds ran in turn. No read was wrong.

| Build | Shot after its last close, p50, s | Worst | Close p99 | Failed passes at `sel` |
| --- | --- | --- | --- | --- |
| Before | 11.6; 5.3; 4.3 | Four missed 20 s; 8.5; 6.2 | 1.20; 1.18; 1.05 | 61; 103; 104 |
| The removed backoff, and the postponement | 3.3; 4.7; 3.7 | 8.5; 8.1; 10.4 | 1.14; 0.75; 1.24 | 11; 26; 24 |
| Also substitutes | 4.0; 3.2; 2.9 | Two missed; 5.7; 7.4 | 0.91; 0.88; 0.89 | 27; 28; 25 |

The timeout counts from the last frame's start. The three writers at `lon` were short of CPU, and in the run with two misses a save took up to 19 s; no read took over 4.2 s.
At 2,600 frames a minute, in one run each, pre-sync at `sel` stored 6.3 of 12.6 GB before and all of it after. The medians were 4.0 and 3.5 s, with two misses and one, and saves of up to 13 s.
A fifth of the pushes went to substitutes. The gain of substitutes is within the noise of the median, and shows only in the slowest reads.

### The new backoff failed on slow disks

The same machines without readers or stopped volumes, and with every disk of `sel` capped at 25 MiB/s from 5 s into the load. Pre-sync needs about 35. The builds ran alternately.

| Build | Close p99 of all sites, s | Save at `sel`, p50 | Fragment writes there that took over 4 s |
| --- | --- | --- | --- |
| Before | 0.81; 2.71 | 0.95; 1.17 | None |
| 95b2e570 | 6.49; 5.71 | 2.21; 2.43 | 17%; 12% |

So both changes of the backoff were removed. The probable cause is that a second slow write ends only seconds after the first, when the site's window is already queued at the disks. That was not traced.
**What is kept, the former backoff with substitutes, has not run on separate machines.** An earlier attempt at 20 MiB/s from the start gave no result with either build, because closes at `sel` did not end.
In it the former build started late, so it compares nothing.

A writing mount spent 7% of its CPU time reading `/proc`, because two writing processes replaced each other in a cache of one entry. It now tries the handle's opener first. That gain was not timed.

### What stands in the way

- **The backoff still takes a stall for a slow disk,** and it was the largest cause. It must react to the first slow write, so it needs other evidence: the share of time that the store spends in writes
  and syncs, or a bound on the bytes of pre-sync in flight per disk, so that no late reaction can build a long queue. Neither was built.
- **The reading machine.** It spends about 10 CPU s/GB: 4 in the mount, 3 in the reader and its system calls, and 3 in the tunnel. Four threads read a shot in 2 to 3 s, with four cores or with eight, and in 4 to 8 s
  where the host withholds half of the CPU. The slowest of five sites often has such a machine, so a p99 of 5 s is unlikely on these hosts.
- **Rebalancing still fails some passes,** presumably when two spares of one stripe move at different times. The pass is repeated, and nothing is lost.
