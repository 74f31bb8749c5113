# Baseline

Later versions are measured against commit `34d5c94f1d08d428a194103ed99abf5076b5afbf`, the first that was seen to do
the main job at the peak rate from start to finish.

    shotfs dev up --dir DIR --topology internal/devcluster/topology/six-sites.yaml --mounts 16
    setsid -w shotfs bench deliver --dir DIR

All processes ran on one machine with 32 vCPUs (AMD EPYC) and 126 GiB. **DIR was on tmpfs, so fsync was free**; a run
writes 34 GB. Six sites, 1 Gbit/s links, TLS, 96 clients, all kernel mounts. Offered for 60 s: 40,000 frames/min of
100 KB with 75% in one directory, 20 manifests/s, 1,000 lookups/s and 2 listings/s. A shot has 48 frames.

One run, started on an idle machine: all 40,000 frames saved in 61.0 s (39,322/min), no miss and no wrong read.

| Operation | Count | p50, ms | p99, ms | Max, ms |
| --- | --- | --- | --- | --- |
| Publish, to the slowest site | 1,200 | 482 | 1,714 | 3,125 |
| Publish minus its floor | 1,200 | 242 | 1,534 | 2,880 |
| Shot delivery | 40 | 4,666 | 14,154 | 14,154 |
| Re-render delivery | 31 | 6,537 | 14,920 | 14,920 |
| Frame save, from its scheduled start | 40,000 | 350 | 999 | 1,897 |
| Frame close | 40,000 | 262 | 478 | 994 |
| Lookup | 59,366 | 43 | 1,223 | 3,787 |

The run used 28 cores: meta 9.9, mounts 9.5, volumes 6.8, the benchmark 1.5, the emulator 0.7. So these latencies
are those of a nearly saturated machine.

## Other runs of that commit

They shared the machine with other work, several cores of it. None had a miss or a wrong read.

| Mounts per site | Length | Storage | Frames/min | Publish p99, ms |
| --- | --- | --- | --- | --- |
| 8 | 12 s | tmpfs | 39,054 | 532 |
| 8 | 60 s, three runs | tmpfs | 28,970; 29,947; 27,176 | 828; 706; 1,513 |
| 8 | 8 s | disk | 28,104 | 2,592 |
| 12, without `setsid` | 12 s | tmpfs | 26,661 | 6,681 |

## What limits it

- The kernel holds a directory's lock across each create's lookup, so one mount creates files in a directory one
  barrier at a time. With 8 mounts each create has 16 ms; in the 60 s runs saves queued for 13 to 20 s while close stayed
  near 250 ms. With one mount, on an earlier commit, most frames timed out.
- Linux's autogroup scheduling gives each session an equal share, and each dev process has its own. `setsid` keeps the
  load generator from splitting one share with everything else in its session. Its gain was not isolated.
- A wrong guess: idle Go schedulers spinning in 60 or more processes. `GOMAXPROCS=4` saved 9% of the CPU time and
  improved neither rate nor latency.
- The first version of the benchmark polled for manifests every 5 ms however late they were, so its load grew with
  the latency. It now polls at 2% of the time waited, and at least 5 ms apart.
- Read-ahead along a sequence runs past the end of a shot: the mounts had prefetched 81,000 files 50 s into a run
  whose manifests named 23,000 reads in all.

## Comparisons

Alternating with the baseline, under the same load generator, for 10 s:

| Version | Frames/min | Publish p99, ms | p99 over the floor, ms | Shot delivery p50, s |
| --- | --- | --- | --- | --- |
| Baseline | 27,080; 30,672; 30,253 | 3,280; 1,040; 1,620 | 3,030; 760; 1,420 | 8.7; 3.8; 5.7 |
| `adcf09e` | 38,882; 38,937; 38,706 | 554; 511; 522 | 207; 151; 190 | 1.1; 1.0; 0.9 |

Before and after the work on [messages](message-cost.md) and [mounts](mount-cost.md), alternating on 32 vCPUs and one disk,
with `--watch --duration 25s --publish-rate 40`. Every run achieved at least 39,450 frames/min.

| Version | vCPUs waited, s | Publish p99, ms | p99 over the floor, ms | Close p99 over its floor, ms | Shot delivery p50, s |
| --- | --- | --- | --- | --- | --- |
| `3346e8a` | 56; 13; 48 | 761; 530; 674 | 509; 206; 387 | 247; 120; 195 | 1.70; 0.98; 1.19 |
| `e88ece2` | 5; 6; 79 | 480; 500; 595 | 98; 137; 298 | 64; 88; 142 | 0.83; 0.89; 1.26 |

Latency follows the time that the host withheld, so the medians overstate the gain, and the ranges overlap. But the later version's
run with the longest wait still has a lower p99 than two of the earlier version's.
