# The runs behind the scaling figures

[docs/scaling.md](../docs/scaling.md) has the results. This is how each was measured, with the worse runs and the missed targets.

## Namespace

`shotfs bench namespace --files N --rate 6000 --round 15s`, with three sites of three meta nodes and four mounts on one
quiet 32-core machine, on tmpfs. Files have paths of depth 7 and one chunk each, whose bytes are absent. They are loaded
as fully compacted tables in the production encoding, which the nine nodes share through hard links. Each figure is from
one run of 300 publishes, at 15% of the peak frame rate. A cold read from a real disk takes longer.

| Files | Bytes per file | Publish p99 | Cold stat p99 | Largest meta node | SIGKILL of the leader until it votes again |
| --- | --- | --- | --- | --- | --- |
| Target | 150 | 1.2 x empty | | 8 GiB | 10 s |
| 120 (three runs) | | 400 to 408 ms | 14 to 17 ms | 0.15 GiB | |
| 3 million | 112 | 404 ms | 19 ms | 0.17 GiB | 0.5 s |
| 30 million | 114 | 407 ms | 20 ms | 0.22 GiB | 0.5 s |
| 300 million | 114 | 415 ms | 32 ms | 0.23 GiB; 5.0 GiB once a scan has filled its cache | 1.5 s; the slowest publish took 1.8 s |

| `--phases` | Files | Result | Publish p99 meanwhile |
| --- | --- | --- | --- |
| `survey`: `policy plan` with 1,000 rules, for 8 s | 40 million | 537,000 files/s, at which 300 million would take 9 minutes | 436 ms |
| `replica`: joins, killed at half | 300 million | 34 GB in 48 s, 719 MB/s; it resumes | 429 ms |

**A new site.** `--phases site` adds a site at 140 ms and 1 Gbit/s, which allows 115 MB/s, and kills its leader at half.
Each row is one run on a 32-core virtual machine that had other load, except the last. No kill started a copy again.

| Files | Voters of the new site | Result | Publish p99 meanwhile |
| --- | --- | --- | --- |
| 3 million | 3 | 15.6 s, 21 MB/s of tables | 686 ms |
| 10 million | 3 | 20.9 s, 53 MB/s | 641 ms |
| 30 million | 1 | 65.6 s, 52 MB/s | 1,370 ms |
| 30 million; the source's leader and its sending node were killed too | 3 | 3.7 GB crossed the link in 51 s | 1,530 ms |
| 300 million, with the frames on a disk | 1 | 34 GB in 344 s, 99 MB/s; 34.5 GB crossed the link | 675 ms; 416 ms before |

The link is the limit only while the recipient has spare CPU: it writes each table at least three times, twice of those to
its Raft log. The sending node needs one core per 50 MB/s (`BenchmarkExportState`). At 300 million files it had 5.6 GiB resident,
and the recipient 1.7 GiB. A new site also makes every leader scan the namespace for placement, on about 3 cores and with 5.2 GiB.
Cold stat p99 rose from 28 to 219 ms meanwhile.

These read the whole namespace or subtree, in bounded memory: `fsck`, `du` [in some states](../docs/quotas.md#totals), the survey behind `status` (on one
processor, at most 5% of the time, so its unprotected and unaligned files can be many hours old), and `sync` while a site is unreachable.

## Clients and machines

One run of 1fd12cf on 1,000 virtual machines with 1,332 cores, in six sites 80 to 250 ms apart, without a bucket. The network is a
user-space tunnel on the machines' own cores, with a round trip of 2 ms or more inside a site. Their processors differ by up to a factor of two.

| Per site | Machines | Cores each |
| --- | --- | --- |
| Voters | 5 | 6; 8 at `lon` |
| Read replicas | 3; 11 at `lon` | 4 |
| Volumes | 5; 10 at `lon` and 8 at `sof` | 3; 4 at those two |
| 3,400 clients, of which 145 are kernel mounts | 145 | 1 |
| 61 further mounts, which hold delegations or record a history, and which faults hit | 6 | 1 |

[test/fleet](../test/fleet/main.go) runs the load, the faults and the audits of [studio.yaml](../test/fleet/studio.yaml):

    go build -o DIR ./cmd/shotfs ./test/fleet   # DIR also has plan.yaml and the inventory
    fleet prepare DIR                           # then copy DIR to every machine
    fleet run DIR HOST START_SECONDS OUTPUT     # on every machine
    fleet report DIR OUTPUTS

`bench deliver` offered the studio mix through the kernel mounts: 40,000 frames a minute, of 250 KB on average, and 20 publishes a second. Each client, with its
own connections and lease, made 5 lookups and 0.1 reads a second with Zipf popularity. **No operation of either load failed, and no read was wrong.**
102 mounts recorded 364,000 operations. All 24 audits finished, and the history check, with 20 ms of clock uncertainty, found no violation.

| Phase | Publishes | Frames/min | Publish p50, p99, worst, ms | Target |
| --- | --- | --- | --- | --- |
| Healthy, 60 s | 1,200 | 39,100 | 424, 787, 986 | p99 under 1 s: met. Within 200 ms of the floor: **missed**, at 559 |
| 45 mounts per site paused at any time, 40 s | 800 | 38,700 | 442, 921, 1,270 | Within 20% of healthy: met, at 17% |
| 204,000 lookups/s offered at `lon`, 20 s | 400 | 37,700 | 459, 787, 1,230 | 200,000 lookups/s with p99 under 50 ms: **missed**, at 195,000 with p50 51 ms and p99 310 ms |
| Faults, 120 s | 2,400 | 39,600 | 442, 1,650, 2,700 | p99 under 1.5 s: **missed**. None over 5 s and no error: met |

Rates count the time until the last operation ended. Healthy lookups took 14 ms at p50 and 50 ms at p99.

**The faults.** Every site had its leader, a volume and a mount killed, and one of each paused for 6 to 8 s. One voter was paused and another erased. A voter, a
volume and a mount ran only a fifth of the time for 8 to 10 s. Then one voter, one volume and one machine with 12 mounts of every site were destroyed at once,
two leaders among them. The faulted mounts ran no part of the two loads, and the destroyed ones recorded no history.

**A leader that was starved of CPU** caused 23 of the 24 slowest publishes. Such a leader [hands over](../docs/operations.md#overload-and-slow-disks), which this run did not measure.
[The journal](thousand-machines.md) accounts for the rest.

**The leader.** Clients send their lookups, changes and delegations to a replica. After the run each leader had at most 354 descriptors and 760 MB resident.
It still keeps an entry for each client's lease, and commits each lease's start and end. On a replica with over 250 requests a second, a lookup waits up to 4 ms
to share a barrier, unless it follows its client's previous one within 8 ms.

## Idle cost

An idle six-site dev cluster with default sizes uses 1.4 to 1.5 of 8 cores, against a target of 0.5. Each second a volume probes its own site's volumes and one of
each other site. It keeps connections to all: among 12, 24 and 48 volumes it had 134, 161 and 305 descriptors. At 1,008 volumes, that extrapolates to 6,000.

## Stripes and whole copies

Two sites 80 ms apart, with ten volumes each, measured at 9daa6e8, before the current chunk transport. `erasure_coding` was alternately on and off. No read or save failed.

    shotfs bench stripes --frames 80 --frame-rate 20 --tile-rate 200
    shotfs bench cold --frames 120
    shotfs bench deliver --duration 5s --frame-size 13MB --rate 1000 --shot-frames 8

These are three runs on one 32-core virtual machine, on tmpfs, with a link of 10 Gbit/s. Its host took CPU from the second and third.
The reads under faults had no other site to turn to.

| Figure, in ms | Whole copies | 7+2 | Target |
| --- | --- | --- | --- |
| Close p99 | 465, 230, 245 | 236, 232, 258 | 1.1 x: met by the medians |
| Close p99 in `deliver` | 1,570, 328, 570 | 527, 1,180, 460 | 1.1 x: met by the medians |
| Publish p99 in `deliver` | 566, 254, 611 | 291, 2,620, 337 | |
| Cold delivery | 7,950, 4,680, 8,020 | 5,350, 7,450, 5,880 | 1.1 x: met by the medians |
| Tile p99 | 4.6, 4.3, 66 | 5.2, 5.5, 6.3 | 1.1 x: missed, at 1.2 x. On separate machines, 1.05 and 0.95 x |
| Frame p99, one volume dead | 135, 70, 80 | 72, 232, 79 | 2 x: met but for the second run |
| Tile p99, one volume dead | 5.8, 4.3, 5.7 | 4.8, 16, 6.2 | 2 x: met but for the second run |
| Frame p99 while one pauses | 819, 798, 795 | 1,180, 1,660, 1,210 | 2 x whole copies: met but for the second run. Neither is within 2 x of healthy |
| Publish p99 at 40,000 frames of 250 KB a minute, one volume dead | 3,920, 3,750, 4,660 | 3,360, 10,000, 3,820 | Both miss the 1 s of the main job here |
| The same during its repair | 4,730, 4,590, 4,720 | 4,590, 5,230, 5,370 | 1.1 x the row above: missed, at 1.37 x |

| Machines per site | 10, whole copies | 7 | 10 | 11 |
| --- | --- | --- | --- | --- |
| Bytes stored per byte, both sites (`bench stripes --frames 42`) | 4.004 | 3.015 | 2.586 | 2.522 |
| Target | | 3.0: missed, due to padding and short last chunks | 2.6: met | 2.6: met |

Below, each volume is a 2-core virtual machine with a capped disk or network, under `durability: site`. Saves are from
`bench volumes --frames 36`. A repair follows the loss of one machine of a site that holds 728 MB, and is timed from the end of `repair_delay`.

| Figure | Whole copies | Stripes | Target |
| --- | --- | --- | --- |
| Saved MB/s per machine, disk at 16 MiB/s, `--streams 4` | 4.0, 4.1, 3.6, 3.6 | 6.3, 11.6, 10.7, 11.5 | 1.5 x: met. Bytes explain 1.56 x; with so few streams, whole copies also leave disks idle |
| Saved MB/s per machine, network at 100 Mbit/s, `--streams 12` | 3.5, 3.1, 3.0, 3.7 | 3.4, 3.7, 3.6, 3.9 | 1.5 x: missed, at 1.1 x |
| Repair on 7 machines, at 100 Mbit/s | 7.0 s | 15.7, 18.0 s | |
| Repair on 10 machines | 4.9 s | 12.8, 13.9, 16.6 s | Faster with more: only slightly, and not measured beyond 10 |

## Readers of one texture set

`shotfs bench textures`, with 3,000 readers on 100 virtual machines (92 of one core, 8 of two) and 8 two-core volumes. The
cold set is 240 ms away, over 1 Gbit/s. Each reader machine's network is capped at 150 Mbit/s each way and each volume's at
375, so that the network is the limit and not the CPU. Each row is one run, without a failed or wrong read.

| Set | Flags | WAN bytes / unique bytes | WAN floor | Machine's floor | Last reader | x the larger floor (target 2) |
| --- | --- | --- | --- | --- | --- | --- |
| 20 GB, of which Zipf tile reads touch 5.3 GB | `--textures 160 --texture-size 125MB --tiles 64` | 1.004 | 42.1 s | 6.6 s | 55.3 s | 1.31 |
| 256 MiB in full | `--textures 2 --texture-size 128MiB` | 1.000 | 2.1 s | 14.3 s | 25.7 s | 1.80 |
| 512 MiB in full | `--textures 4 --texture-size 128MiB` | 1.000 | 4.3 s | 28.6 s | 46.9 s | 1.64 |
| The same without the caps | | 1.000 | 4.3 s | Unknown | 29.3 s | 6.8 |

In the last row the one core is the limit: the mount takes 11 ms per MB, and the tunnel and the 30 readers twice that. So the
target is not shown on 100 machines for full reads where the WAN is the larger floor. On one busy 32-core machine, 48 readers
on 12 mounts took 3.2, 2.4 and 2.4 x that floor for 512 MiB, and 32 readers on 8 mounts 3.1, 1.54 and 1.54 x for 896 MiB.
In full reads about 97% of the bytes move [between mounts](../docs/storage.md#hot-chunks).

## Volumes in a site

`shotfs bench volumes --frames 600 --frame-size 250KB --streams 48 --spare VOLUME`, with one 2-core client machine per
three volumes. Each volume is a one-core machine whose network is capped at 50 Mbit/s each way, which allows 3.1 MB/s of
saves or 6.25 MB/s of reads. No save or read failed. Linear is relative to three volumes. Each row is one run. Speeds of these
virtual machines and their tunnels vary between runs.

| Volumes | Save, MB/s | Of linear | Read, MB/s | Of linear | An added volume receives | Repair of its loss |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 7.9 | | 17.4 | | 0.92 x its share, in 12 s | 70 MB in 6.5 s |
| 6 | 15.0 | 94% | 33.9 | 97% | 0.98 x, in 15 s | 85 MB in 4.9 s |
| 12 | 28.5 | 90% | 63.0 | 90% | 1.06 x, in 18 s | 99 MB in 3.3 s |
| 24 | 49.0 | 77% | 120 | 86% | Not finished when the run ended, after about 35 s | Not timed |
| 48 | 106 | 84% | 220 | 79% | 1.02 x, in 40 s | 101 MB in 3.0 s |

The target, 80% of linear, is missed by saves at 24 volumes and by reads at 48. Rates use the slowest client's time; the row
of 24 lacks one of its eight clients. At most one chunk moved between the other volumes. At 48, connections to the added
volume timed out. These runs lacked the limit on moves per receiver, whose effect is not measured. See [the journal](volume-scaling.md).

With all volumes on one machine (`--frame-size 1MB`, 40 frames per volume), a volume added to 12 and to 48 received
0.99 and 0.84 x its share, and nothing moved between the others.
