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
An earlier attempt at 20 MiB/s from the start gave no result with either build, because closes at `sel` did not end.
In it the former build started late, so it compares nothing.

A writing mount spent 7% of its CPU time reading `/proc`, because two writing processes replaced each other in a cache of one entry. It now tries the handle's opener first. That gain was not timed.

## Saves first, at each disk

Both backoffs acted at a chunk's primary, on that volume's own disk, although the chunk is written to ten others. And both reacted to a delay that had already happened.
e9b05878 has no backoff. A store writes one group at a time. It takes all saves and repairs, and then as much pre-sync as the disk wrote in 100 ms at its latest rate.
The rest waits in memory that saves do not use, and each sender has 96 MiB in flight, so that the queue never stops a fragment stream. After a stall the groups double again, within five writes.

| Rejected, without building it | Why |
| --- | --- |
| An adaptive window at the sender alone | It sees only the latency of a stripe, which a stall also raises |
| Refusing fragments at a full disk | If all disks are slow, the stripe fails, and two whole copies are written instead |
| Treating every copy without a lease as pre-sync | A repair would wait behind seconds of it |
| Groups of 50 ms | A volume that waits for a processor at each write and sync would fall to one fragment per group |

Three sites ran on four cores, with 200 real and 600 small frames a minute for 18 s, alternately with the backoff. `sel` had 12 volumes. Their disks were emulated by a scratch build that sleeps in each segment write.

| Case | Build | Close p99 of small frames, s | Of real frames | MB stored at `sel` after 21 s, of about 920 |
| --- | --- | --- | --- | --- |
| Every disk falls to 3 MiB/s after 5 s | Backoff | 1.41; 1.29; 1.87 | 1.74; 1.51; 1.93 | 545; 534; 494 |
| | Saves first | 0.76; 0.89; 0.87 | 1.16; 1.19; 1.60 | 704; 698; 692 |
| Two or three volumes are stopped for 280 ms in every 400 | Backoff | 0.98; 1.07; 0.92 | 1.21; 1.92; 1.68 | 891; 919; 923 |
| | Saves first | 0.90; 1.32; 1.07 | 1.57; 2.01; 2.05 | 917; 926; 919 |
| `sel` has two volumes, both stopped half of the time; 250 and 2,000 frames a minute | Backoff | 1.58; 1.91; 8.01 | 2.42; 3.59; 8.87 | 552; 490; 470, of about 2,000 |
| | Saves first | 2.38; 6.73; 0.94 | 3.04; 9.75; 1.53 | 1,677; 637; 1,979 |

The second case shows no gain, because a volume needs only 3 MB/s, which the backoff still allowed. Closes were slightly slower there. In the third it needs 25 MB/s.
One run of each build had closes of 9 s in that case, probably for lack of CPU.

**Failed rebalancing passes** fell from 7, 12 and 9 in the second case to 1, 1 and 0. Most had only waited for another spare's postponed move, which is no failure. The rest are presumably a race, in which
that move ends between the refused deletion and the check. The check now comes first.

**Moves stalled on busy cores,** which failed two tests. A tester, a model, found that a volume without CPU sees every peer lag, so it postponed each move for up to six hours. A lag of most volumes no longer counts.
Beside 2 to 8 spinning goroutines on one core, each run's moves had been stuck for over 15 s, and now 12 of 12 runs pass.

## The target's load

### At full size

dec6d972 ran [ruled-shots.yaml](../test/fleet/ruled-shots.yaml) once, on 200 virtual machines. **Pre-sync kept up:** its queues stayed under 133 files, and drained 2 to 4 s after the load.
No save failed and no read was wrong. In the healthy phase pushes and pre-sync moved 1.00 bytes per byte and receiving site, 8% of the pushes went to substitutes, and one rebalancing pass failed.

| 106 shots, s | Healthy | A holder killed | Target |
| --- | --- | --- | --- |
| From the last save until the slowest site has verified it: p50; p99 | 5.5; two missed 20 s | 4.6; 12.4 | p99 5: missed |
| Of that, the slowest site's reading, p50 | 5.2 | 4.3 | |
| Each of the 530 reads: p50; p99 | 3.75; 15.6 | 3.23; 9.1 | |
| The 302 and 385 that had their machine to themselves: p50; p99 | 3.27; 4.88 | 3.05; 4.70 | |
| Close p99; publish p99 | 1.04; 0.96 | 0.82; 0.81 | |

**The reading machine's network stands in the way.** The guesses were too little read-ahead, the hop through a primary and the mount's disk cache. These are the seconds of the healthy phase in which a machine read:

| Shots being read | Seconds | MB/s received | Cores of 4: mount | Reader | Tunnel and other processes | Interrupts | Stolen | Idle or waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One, after its first half second | 865 | 213 | 0.93 | 0.74 | 1.07 | 0.18 | 0.19 | 0.97 |
| Two or more | 333 | 221 | 0.92 | 0.68 | 1.06 | 0.18 | 0.32 | 0.81 |

A second shot doubles the requests in flight, and adds 4%. Plain TCP got a median of 230 MB/s on such machines in [another run](real-peak.md), while they also sent; it was not measured on these readers.
At that rate a shot takes 2.7 s. Each of a site's 11 readers must average 135 MB/s, so 43% of the reads overlapped another, and those are the tail. Both misses were on one machine.

### Divided by 16

Six sites of ten volumes on an idle 32-vCPU VM, with the commands of [push.md](push.md#results), but for 25 s and with shots of 48 frames. So a run has only three shots. The builds ran alternately.

| Build | After the last close: p50, s | Worst | Worst from the last frame's start | Volumes' cores | WAN bytes per byte and site |
| --- | --- | --- | --- | --- | --- |
| 846fced | 3.76; 2.98; 3.08 | 8.24; 3.29; 3.44 | 10.1; 4.24; 4.26 | 15.7; 14.5; 15.0 | 1.01 in all |
| e9b05878 | 1.49; 1.46; 1.52 | 1.77; 1.67; 1.74 | 2.59; 2.60; 2.67 | 9.6; 9.5; 9.9 | 1.01 in all |

Reading is 1.3 s of the 1.5. After each run, 3,000 readers on 12 mounts read 128 MiB of cold textures from a site of ten volumes, and moved 1.000 WAN bytes per byte.

## Syncthing and SeaweedFS

Each system ran in turn, three times, on [three-sites-10g.yaml](../internal/devcluster/topology/three-sites-10g.yaml) and one 32-vCPU VM, on tmpfs. Its host withheld 17 to 154 CPU s per run.
shotfs was e9b05878, with ten volumes and one mount per site, and a rule for every site. A run has five shots.

    go run ./test/peers SYSTEM TOPOLOGY shotfs bench deliver --mix farm --duration 12s --rate 1500 --read-period 1 --read-everywhere --rerender-after 0s --verify-period 9999 --publish-rate 0 --lookup-rate 0 --timeout 25s

| s | shotfs | Syncthing 2.0.15 | SeaweedFS 4.09 |
| --- | --- | --- | --- |
| A shot after its last close, p50 | 1.35; 1.20; 0.86 | 2.12; 8.10; 5.29 | 5.65; 5.74; 7.99 |
| Worst | 1.85; 1.65; 1.17 | 3.65; 9.62; 6.86 | 9.10; over 25; 9.94 |
| From its last frame's scheduled start, p50 | 2.44; 3.47; 1.63 | 2.14; 8.12; 5.31 | 5.76; 5.82; 8.25 |
| Worst | 6.69; 4.97; 2.59 | 3.66; 9.65; 6.87 | 9.21; over 25; 10.2 |
| A frame's save, p50 | 0.84; 0.78; 0.48 | 0.01; 0.02; 0.02 | 0.11; 0.09; 0.17 |
| Wrong reads | 0 | 113; 56; 125 | 3; 5; 2 |

By the median of the runs, shotfs is 4.4 and 4.8 times as fast after the last close. That measure favors it, because its close includes the off-site copy. From the frame's start the factors are 2.2 and 2.4,
and **Syncthing's best run beat two of the three of shotfs.** The saves of one mount took up to 5.8 s there, which was not traced.
