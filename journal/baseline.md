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

## Release 0.1.0

These were measured on the release or on its development builds.

### Faults

| Fault | Result | Command |
| --- | --- | --- |
| A cut of 612 s while five other sites save 38,500 frames of 2 KB a minute (40,000 offered) | The site caught up on 460,000 records in 18 s. Its lookups took up to 5.2 s. At the four other sites that reported, publish p99 was at most 0.52 s and the longest 0.98 s. In 383,000 checked operations, no wrong answer. | `bench deliver` beside `bench faults record`, `audit` and `check` |
| Power loss of the busiest site's servers, then of the site with its off-site copies; then the busiest site cut off, erased and retired. 40,500 frames of 8 KiB a minute through 44 mounts; 38,800 once the second fault had ended that site's load | No violation in 250,000 operations. Five sites read back each of 104,888 saved frames of the burst. Neither power loss failed a save of the burst on a surviving mount; the longest save took 16 s. | `bench faults record --burst-rate`, `audit` and `check` |
| Repair of a lost site's small files under the same load, with its 10-minute delay shortened | Publish p99 0.55 s, close p99 0.32 s. | SIGKILL of the site, then `bench deliver` |

The first two rows ran on eleven machines of 4 to 8 vCPUs with real delays. The clocks of four and of two servers,
respectively, were wrong by +60 or -10 minutes, and during the cut three were also stepped by 30 minutes and back.

### Continuous overwrites

`shotfs bench overwrite` with `keep_versions: 0`: three sites on 8 vCPUs, 3,000 files of 100 KB, caches of 200 MB. The
machine was saturated at about 6,000 of the 20,000 overwrites a minute that were offered. Mean MB per process, as disk / memory:

| Minutes | Meta | Volume | Mount | Bucket |
| --- | --- | --- | --- | --- |
| 3 to 6 | 45 / 288 | 186 / 138 | 200 / 602 | 136 / 132 |
| 12 to 15 | 74 / 429 | 188 / 148 | 200 / 611 | 135 / 137 |
| 21 to 24 | 89 / 434 | 179 / 142 | 200 / 608 | 129 / 131 |
| 27 to 30 | 88 / 433 | 181 / 143 | 200 / 606 | 129 / 134 |

### The namespace

`go test ./internal/namespace -run '^$' -bench Commit -benchtime 12500x`, with 3 million files on 32 busy vCPUs: 101 bytes of disk per
single-chunk file, compacted. One thread applied 11,200 commits a second at the owner and imported 27,500, before a change that
[gained 14%](namespace-storage.md). Cluster version 3 adds 9 bytes for the time of an entry, measured with 72,000 files.

### Six sites on one machine

The load is the plain mix of `bench deliver`. The machine has 32 vCPUs (AMD EPYC) and one ext4 disk, and the processes run as root. At peak they use 20 to 23 cores.
Each cell has three rounds, in order. The host withheld CPU in the first two: the vCPUs waited 518, 571 and 42 s per round.
Achieved rates count the wait for the last close.

| Work | Flags | Figure | Target | Met |
| --- | --- | --- | --- | --- |
| Peak with pre-sync, 1,000 publishes | `--presync 1 --duration 25s --publish-rate 40` | Publish p99 553, 555, 510 ms, at 39,547 frames/min or more; link 90 to 91% used | Under 1 s | Yes |
| | | p99 over the floor 250, 254, 176 ms | 100 ms | No |
| | | Close p99 over its floor 117, 116, 81 ms | 50 ms | No |
| The same for 8 s, meta leader killed | Also `--duration 8s --kill leader` | Worst publish 1.75, 0.81, 0.76 s | 2.5 s | Yes |
| The same for 8 s, volume killed | Also `--duration 8s --kill volume` | Worst publish 2.73, 0.70, 0.62 s; the first run reached only 30,984 frames/min | 2.5 s | Twice |
| Pre-sync on two links, third round only | `--presync 2 --duration 8s --publish-rate 40` | Publish p99 561 ms; links 89% used | Under 1 s | Yes |
| Peak, 1,000 publishes | `--watch --duration 50s` | Publish p50 387, 408, 279 ms; p99 1,290, 1,030, 482 ms, at 39,712 frames/min or more | p99 under 1 s | Once |
| | | p99 over the floor 1,060, 763, 128 ms | 100 ms | No |
| | | `watch` at the owning site: p99 1,110, 829, 402 ms; worst 1.38 s | 1 s; 5 s | Twice; yes |
| | | Close over its floor: p50 74, 85, 29 ms; p99 325, 363, 91 ms | p99 50 ms | No |
| | | A 48-frame shot at the slowest site: p50 1.4, 1.8, 0.9 s; worst 4.2, 3.4, 1.2 s | | |
| Tiny files | `--rate 400000 --frame-size 100 --mounts 32 --duration 4s` | 206,287, 150,501, 202,381 files/min; publish p99 667, 733, 688 ms | 400,000/min | No |

The time over the floor is mostly spent in run queues, since all 110 processes share the machine. Three sites on 16 cores
and tmpfs are [45 to 58 ms over it](message-cost.md) for publish, and 38 to 46 ms for close. Tiny files use 12 cores
in meta nodes and 12 in [mounts](mount-cost.md); two sites reached 351,284 a minute in one run.

One run of `--rate RATE --duration 10s` each, and the three peak runs above, drawn by `bench plot`. The round matters more than the load:

| Offered frames/min | 5,000 | 20,000 | 30,000 | 50,000 | 60,000 |
| --- | --- | --- | --- | --- | --- |
| Round | 1 | 1 | 2 | 2 | 3 |
| Achieved | 4,879 | 19,369 | 29,121 | 37,975 | 58,441 |
| Publish p99, ms | 532 | 708 | 669 | 1,920 | 584 |

![Publish latency against load](publish-latency.svg)

With a pre-sync, the one disk takes 550 MB/s for all sites. At times it carries only 350 MB/s, which did not happen in these
runs. Pre-sync then [yields](../docs/storage.md#reading); on a simulated disk, publishes still took [seconds](presync-at-peak.md#a-disk-that-slows-down).

The kernel lets a mount create one file at a time in a directory, and the peak's 500 a second are about its limit:
`--mounts 1 --duration 5s` on tmpfs gave 35,785, 37,929 and 35,972 frames/min, with a save p99 of 0.28 to 0.67 s. Use
`dev up --mounts 12` before `bench deliver --dir`.

## Against 0.1.0

Six sites on one VM with 32 vCPUs and tmpfs, alternating, for 15 s at 40,000 frames/min. The plain mix, with 12 mounts per site:

| Version | vCPUs waited, s | Frames/min | Publish p99, ms | p99 over the floor, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1,076; 434; 588 | 17,396; 34,132; 23,784 | 8,840; 2,650; 3,410 | 8,580; 2,400; 3,170 |
| `d90646d` | 761; 201; 200 | 22,223; 39,332; 39,274 | 17,800; 822; 658 | 17,600; 489; 328 |

The host withheld so much CPU time that this shows neither a gain nor a loss: `e88ece2` above had 480 to 595 ms. In the first run
of `d90646d`, the slowest publishes spent 15 s in the stage `create`.

The studio mix, with the newer `bench deliver --dir` driving both versions. The vCPUs waited 3 to 26 s for each two runs.

| Version | Mounts per site | Frames/min | Publish p50, ms | p99 | p99 over the floor | Lookup p99 | Slowest listing, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 4 | 15,299; 15,526; 15,622 | 283; 283; 284 | 7,480; 7,400; 7,840 | 7,280; 7,200; 7,640 | 16; 17; 15 | 30; 29; 29 |
| `9874257` | 4 | 38,707; 38,845; 38,760 | 336; 317; 363 | 650; 564; 836 | 395; 283; 537 | 173; 73; 346 | 0.06; 0.11; 0.54 |
| 0.1.0 | 12 | 33,396; 35,686; 33,509 | 323; 305; 317 | 2,070; 945; 2,110 | 1,860; 745; 1,910 | 63; 40; 61 | 11; 5.4; 10.5 |
| `9874257` | 12 | 38,689; 38,643; 38,562 | 465; 330; 387 | 1,730; 578; 867 | 1,530; 265; 671 | 1,320; 114; 358 | 1.6; 0.07; 0.29 |

With 4 mounts the p99 fell about tenfold. With 12 its ranges overlap. The median publish and the lookups got slower. The newer
version carries more frames on the same machine, but that was not isolated as the cause.
