# Runs of earlier releases

[docs/performance.md](../docs/performance.md) has the current figures, and the terms and default topology that apply here too. These runs are of the release that each section
names, or of its development builds. All predate the [byte path](byte-path.md) and the [read path](read-path.md) of cluster version 5. [scaling-runs.md](scaling-runs.md) has those of size.

## Publishing in a studio's mix

    shotfs dev up --dir DIR --topology internal/devcluster/topology/six-sites.yaml --mounts 4
    shotfs bench deliver --dir DIR --duration 15s

This offers 40,000 frames/min of 250 KB on average, 9 directories deep, with placeholders, renames,
logs and listings. Manifests go into the burst directory and into versions made by copy, hard link, directory rename and symlink.

All processes shared one AMD EPYC VM with 32 vCPUs, on tmpfs. Ranges are of three runs of 300 publishes, with no wrong read and no failure.

| Figure | 4 mounts per site, at commit 828c4f9 | 12 mounts per site, at commit 1c2dda9 | Target | Met |
| --- | --- | --- | --- | --- |
| Frames/min | 38,668 to 38,799 | 38,562 to 38,689 | | |
| Publish p50, ms | 323 to 339 | 330 to 465 | | |
| Publish p99, ms | 558 to 640 | 578 to 1,730 | 1,000 | In five of six runs |
| p99 over the floor, ms | 331 to 440 | 265 to 1,530 | 100 | No |
| Close p99 over its floor, ms | 160 to 165 | 179 to 229 | 50 | No |
| Cores of meta nodes | 6.6 to 7.3 | 6.6 to 7.7 | | |
| Cores of mounts | 5.1 to 5.6 | 6.3 to 7.4 | | |
| Cores of volumes | 4.6 to 5.0 | 4.5 to 5.4 | | |

### On separate machines (1c2dda9)

The six sites ran on nine 8-vCPU VMs over real TCP, with `--mix studio --start` and `bench merge`. **All mounts of a site shared one VM, and no run
sustained the peak.** Each row is one run of 300 publishes, with no wrong read and no failure.

| Mounts per site | Frames/min, to the last close | Publish p50, ms | p99 | Worst | p99 over the floor | Whole script, p99 | Listing, worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 11,893 | 315 | 680 | 979 | 391 | 942 | 171 |
| 4 | 23,749 | 317 | 803 | 1,140 | 473 | 1,510 | 88 |
| 12 | 24,248 | 477 | 2,590 | 3,320 | 2,410 | 3,090 | 2,900 |

The target for one mount, never over 5 s, is met. That of 100 ms over the floor is not. With 4 and 12 mounts, the VM that rendered the
burst was 5% idle. One mount creates one file at a time in a directory, so its frames queued for up to 49 s while manifests passed them.

## Publishing in the plain mix (1c2dda9)

    shotfs bench deliver --topology internal/devcluster/topology/six-sites.yaml --mix plain --duration 15s

This offers 40,000 frames/min of 100 KB, 75% in one directory, with 20 manifests, 1,000 lookups and 2 listings a second, through 12
mounts per site. All processes shared one AMD EPYC VM with 32 vCPUs, on tmpfs. **Its host withheld much of the CPU time**, and
latency follows that. Each row is one run of 300 publishes, with no wrong read and no failure.

| vCPUs waited for the host, s | Frames/min | Publish p50, ms | p99 | p99 over the floor | Close p99 over its floor |
| --- | --- | --- | --- | --- | --- |
| 200 | 39,274 | 356 | 658 | 328 | 131 |
| 201 | 39,332 | 385 | 822 | 489 | 187 |
| 761 | 22,223 | 5,170 | 17,800 | 17,600 | 810 |
| Target | | | 1,000: met twice | 100: missed | 50: missed |

At the full rate, the meta nodes used 6.8 to 7.1 cores, the mounts 6.6 and the volumes 4.3 to 4.4.

### Other loads (0.1.0)

Ranges are of three runs on such a VM with one ext4 disk. The host withheld CPU time in two of them.

| Work | Flags | Figure | Target | Met |
| --- | --- | --- | --- | --- |
| Pre-sync using 90% of a link | `--presync 1 --duration 25s --publish-rate 40` | Publish p99 510 to 555 ms | 1 s | Yes |
| `watch` at the owning site | `--watch --duration 50s` | p99 402 to 1,110 ms | 1 s | Twice |
| Tiny files | `--rate 400000 --frame-size 100 --mounts 32 --duration 4s` | 150,501 to 206,287 files/min | 400,000 | No |

### Real TCP (0.1.0)

The emulator has no congestion window. These runs delay packets instead, and each ran once, for 20 or 25 s.

- **Namespaces:** the 32-vCPU machine, with links of 1 Gbit/s and an MTU of 1,500:
  [`test/realtcp`](../docs/dev-cluster.md#what-the-emulator-reproduces) `-mounts 12`, with `deliver --rate RATE --duration 20s`.
- **Machines:** one virtual machine of 8 vCPUs per site, with clocks aligned, over tunnels with an MTU of 60,000 and no
  cap. Processors and tunnels vary in speed. The first site has 12 mounts and the others 4. Each runs
  `bench deliver --start TIME --rate RATE`; `bench merge --json` combines them and `bench plot` draws the result.

| Sites are | Offered frames/min | Achieved | Publishes | Publish p50, ms | p99, ms | p99 over the floor, ms | Close p99 over the floor, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Namespaces | 20,000 | 19,739 | 400 | 243 | 462 | 41 | 33 |
| Namespaces | 40,000 | 39,493 | 400 | 251 | 465 | 52 | 38 |
| Machines | 5,000 | 4,956 | 500 | 262 | 479 | 74 | 37 |
| Machines | 20,000 | 19,795 | 500 | 275 | 498 | 167 | 102 |
| Machines | 40,000 | 39,593 | 500 | 293 | 622 | 382 | 185 |

At 40,000 the first site's machine is 83% busy.

## Bulk transfer

Frames are 13 MB. The first table is of **0.1.0**. All processes ran on one 32-core AMD EPYC machine, with their data on tmpfs: the saves write
2.6 GB/s. Only the last row misses its target.

| Work | Runs | Target | Limit at 92% of each link | `shotfs bench`, with `--topology` |
| --- | --- | --- | --- | --- |
| Saving from one site, share of its six links | 87.9, 88.0 and 88.4% (660 MB/s); 69.4% in the machine's first save | 85% | 92% | `save --mounts 4 --duration 15s`, or 10 s |
| Twice the links offered | 89.4%, no failed save; p99 of 300 publishes 506 ms; largest mount 733 MiB, volume 669 MiB | Publish p99 under 1 s, bounded memory | 92% | The same with `--load 2` |
| 240 cold frames at 250 ms, one thread, over bytes / one link | 1.129 x; 1.140 x with `test/realtcp` | 1.15 x | 1.10 x | `cold` |
| The same from two holders | 0.601 x | 0.6 x | 0.55 x | `cold --holders 2` |

These are of **1c2dda9**: three runs each on [three-sites-10g.yaml](../internal/devcluster/topology/three-sites-10g.yaml), on an idle 32-vCPU AMD EPYC
machine, with ext4 for reads and tmpfs for saves. The [journal](data-path.md) has the roofline.

| Work on links of 10 Gbit/s | `shotfs bench` | Figure | Target | Met |
| --- | --- | --- | --- | --- |
| 240 cold frames at 250 ms, one thread | `cold --bandwidth 10Gbit/s` | 1.67 to 1.76 x bytes / bandwidth; 712 to 750 MB/s | 1.4 x | No |
| | | CPU s/GB: volumes 4.9 to 5.0, mounts 2.4 to 2.5; emulator 1.1 | 6, without the emulator | No |
| 60 frames of 50 MB | Also `--frames 60 --frame-size 50MB` | 1.68 to 1.73 x | 1.4 x | No |
| Saving from one site, with all of its links' rate offered | `save --mounts 12 --writers 192 --duration 4s` | 1,026 to 1,176 MB/s; 27 to 31% of the links | 80% | No |
| | | CPU s/GB: volumes 11.0 to 12.0, mounts 4.9 to 5.8; emulator 1.3 to 1.4 | 8, without the emulator | No |
| | | Slowest of 80 publishes: 711 to 993 ms | p99 under 1 s | Barely |

The next table is of **0.1.0**, with real TCP. Each site was one of the 8-vCPU machines above, with BBR. Plain TCP filled five links of 300 Mbit/s at once,
and carried 850 to 950 Mbit/s on one link at 250 ms. Cold rows are single runs of `cold --save-only`, then `--read-only`.
Ratios are to bytes / the link's cap.

| Work, with `--site` | Cap, Mbit/s | Segments of 60 KB | Segments of 1,448 bytes | Target |
| --- | --- | --- | --- | --- |
| 240 cold frames at 250 ms | 500 | 1.124 x | 1.137 x | 1.15 x |
| The same from two holders | 500 | 0.570 x | 0.602 x | 0.6 x |
| One holder, with `bandwidth` at twice the cap | 500 | 1.317 x; 20% retransmitted | | |
| 140 frames where the path drops packets below its cap | 1,000 | 1.35 and 1.47 x | | |
| 10,000 cold files of 100 KB; the cap allows 570/s | 500 | 476/s | 535/s | 500/s |
| Saving over five links for 20 s (`save --bandwidth`) | 300 | 87.7% and 72.5%; the second is unexplained | | 85% |

## Copies

`shotfs bench copy`, with London's frames of 13 MB and all processes on one AMD EPYC machine, on tmpfs. Each row is one run.
They are of commit 1c2dda9, whose clones did not [verify their source](../docs/storage.md#clones).
Link traffic is relative to the frames' size, and includes metadata and heartbeats; its target is 2%.

| Work | Machine | Time | Link traffic | Target of 1 s |
| --- | --- | --- | --- | --- |
| `cp -r`; `shutil.copytree`, 240 frames | 8 vCPUs | 59 s; 71 s | 0.42%; 0.57% | |
| `shotfs cp`, 240 frames, in London; in Seoul | 8 vCPUs | 1.8 s; 2.5 s | 0.08%; 0.14% | Missed |
| `shotfs cp`, `--frames 60`, at each site | 32 busy cores | 0.73 to 1.77 s | 0.11 to 0.14% | Missed |
| `shotfs cp`, 240 frames, `--frame-size 200KB`, at each site | 32 busy cores | 0.27 to 0.74 s | 1.0 to 1.4% | Met |
| `shotfs rm`, 240 frames, at each site | 8 vCPUs | 0.19 to 0.60 s | 0.02% or less | Met |

## Local latency and throughput (0.1.0)

`shotfs bench local --duration 1s`, as root, with a three-site dev cluster on a 32-core AMD EPYC VM. These loads are
closed-loop. Figures are the range of three runs. The floor is one FUSE round trip, measured with `fstatfs`, or ext4.

| Work at depth 8 | Figure | Floor | Target |
| --- | --- | --- | --- |
| stat, 1 thread | 60 to 63 µs | 36 to 41 µs | Within 2 x the floor: met |
| ENOENT, 1 thread | 57 to 64 µs | 36 to 41 µs | Met |
| stat, 16 threads | 39,000 to 67,000/s | 62,000 to 67,000/s | Met |
| Warm open, read 64 KiB, close, 1 thread | 4,300 to 5,000/s | Three round trips: 8,100/s | 2 x SeaweedFS: see [Other systems](#other-systems-010) |
| The same, 16 threads | 19,000 to 22,000/s | | |
| Warm sequential read | 5.4 to 5.5 GB/s | 4.4 to 5.1 GB/s | 80% of ext4: met |

- These lookups are [delegated](../docs/filesystem.md#lookups). A stat in a directory that is changing passes a barrier and
  takes about 1 ms. The kernel never caches a file's entry, because that could break P3 after a mount is paused.

| Work | Figure | Floor | Target |
| --- | --- | --- | --- |
| 10,000 cold files of 100 KB in order, at 250 ms | 913, 935 and 988 files/s | 1,250 files/s, one link | 500 files/s: met |

That is `shotfs bench cold --frames 10000 --frame-size 100KB --mounts 2`, with all six sites on one 32-core AMD EPYC machine and
their data on tmpfs. Three sites on one 8-core VM, where a FUSE round trip takes 100 to 280 µs, reach 379 to 546 files/s.

## Changing names

`shotfs bench names --calls 5`, closed-loop through one mount, with two sites 80 ms apart on one 8-vCPU VM. Ranges are of three runs.
A probe looks up a new name, creates it and lists the same directory meanwhile.

| Work | Threads | Figure | Probe p50, ms | Target | Met |
| --- | --- | --- | --- | --- | --- |
| Temporary file and rename, one directory | 48 | 159 to 177 files/s | 24 to 30 | 150 | Yes |
| The same, a directory each; from their parent | 48 | 156 to 169; 175 to 190 | 13 to 29 | 150 | Yes |
| Remote `symlink`; `mkdir` | 16 | 12.5 to 13.1; 6.9 to 12.8 per round trip | 5 to 40 | 12 | Yes; twice |
| Remote `unlink`; `link` | 16 | 11.2 to 12.8; 11.2 to 12.1 per round trip | 5 to 9 | 12 | Twice; once |
| Remote `O_EXCL` with its close, which is a second round trip | 16 | 6.4 to 6.6 files per round trip | 6 | 12 for the open | Not timed alone |
| `unlink` in an own directory, p50 | 1 | 6.3 to 6.5 ms | 10 to 13 | 2 ms | No |

The slowest probe took 64 ms, except 425 ms in the slow `mkdir` run. A local change passes a barrier and then a Raft commit.
These figures are of commit 1c2dda9. A `link` in an own directory also waits for a second site, which was not measured.

## Paths, scans and small files (1c2dda9)

`shotfs bench paths --mounts 2`, on a 32-core AMD EPYC machine at a load average of 55 to 125. These loads are closed-loop.
Figures are the range of three runs on three-sites.yaml, where the nearest site is 80 ms away and the remote one 160 ms.

| Work | Figure | Target | Met |
| --- | --- | --- | --- |
| stat at depth 9 from an idle mount, with `lan_round_trip: 3ms` | 10.5 to 12.0 ms, of which two round trips | 9 ms | No |
| Write and rename a manifest from that mount | 248 to 254 ms | 200 ms | No |
| `shutil.copy2` of 200 KB: own directory; remote | 195 to 201 ms; 603 to 612 ms | 175 ms; 560 ms | No |
| `du`; `ls -lR` of 24,000 files, with two sites 2 ms apart | 4.7 to 6.9 s; 13 to 25 s | 2 s | No: [FUSE round trips](path-walks.md). [Later figures](seal.md#scans-of-live-directories) |
| A model of a cold USD stage of 602 layers, remote | 2.2 s, and 1.0 x the bytes | 2.6 s, 3 x | Yes |
| Cold Python imports of 190 files, remote | 4.8 to 5.0 s, and 2.7 x the bytes | 5.3 s, 3 x | Yes |
| 120 cold frames of two AOVs of 2 and 1 MB, side by side | 30.5 to 31.9 fps | 24 fps | Yes |

## Many readers of one file set (0.1.0)

`shotfs bench textures --mounts 12` with a `--topology` of two sites 250 ms apart: 3,000 readers start together on a cold
set, behind three volumes. The target is WAN bytes of at most 1.05 x the unique bytes read; the floor is 1. All runs were
on one 32-core AMD EPYC machine that other work also saturated (load average 190 to 820).

| Readers | Options | WAN bytes / unique bytes | With `--kill-volume-after` 1 or 2 s |
| --- | --- | --- | --- |
| Read 128 MiB in full | `--textures 4` | 1.000 | 1.000 |
| Read 4 tiles of 64 KiB each, from 1 GiB | `--tiles 4 --textures 32` | 1.003 (three runs) | 1.036, 1.039, 1.045 |

## Other systems (0.1.0)

Each system ran `shotfs bench deliver --mix plain --duration 20s` in turn, on each of three 8-vCPU AMD EPYC VMs, with all sites of
[three-sites.yaml](../internal/devcluster/topology/three-sites.yaml) on one VM behind the same link emulator. Cells give the
range over the VMs. shotfs had 4 mounts per site. The others are conda-forge's packages, started and tuned by:

    go run ./test/peers syncthing|seaweedfs internal/devcluster/topology/three-sites.yaml shotfs bench deliver --mix plain --duration 20s

| | shotfs | Syncthing 2.0.15 | SeaweedFS 4.09 |
| --- | --- | --- | --- |
| Publish p99, `--rate 600`, s | 0.40 to 0.43 | 2.9 to 3.4 | 25 to 26 |
| Publish p99, `--rate 10000`, s | 0.57 to 1.5 | 12 to 21 | 28 to 32 |
| Publish p99, `--rate 40000`, s | 0.63 to 1.2 | over 60 | 35 to 37 |
| Frames/min that writers achieved in that run | 14,900 to 25,300 | 40,000 | 15,500 to 21,200 |
| Wrong reads in that run | 0 | 130 to 148 | 2,155 to 2,194 |
| Sustained frames/min | 18,800 to 24,200 | 5,000 or less | 10,000, but not 15,000 |
| `bench local`: open, read 64 KiB, close per second, 1 thread | 1,160 to 3,960 | local disk | 190 to 1,230 |
| The same, 16 threads | 19,500 to 42,200 | local disk | 3,800 to 12,600 |
| stat per second, 1 thread | 2,300 to 11,900 | local disk | 121,000 to 248,000 |

"Sustained" is the highest achieved rate with publish p99 under 5 s, with `--publish-rate 2 --lookup-rate 0`. SeaweedFS
cannot replicate the default 20 renames a second at any frame rate; at 2 a second and 10,000 frames/min its p99 is 0.64 to
0.83 s, about that of shotfs. Its release 4.18 did not replicate renames at all. On every VM, shotfs opened and read warm
files at least 3 times as fast as SeaweedFS.

On one half-busy 32-core machine, with those flags and three alternating runs each, shotfs (12 mounts per site) sustained
40,000 frames/min with p99 0.42 to 0.77 s. SeaweedFS fell behind at 20,000, with p99 8 to 15 s, and so did Syncthing (one
run, over 60 s). Each run has only 40 publishes.

Where shotfs is behind:

- **Close.** The others return before any byte leaves the site, in milliseconds. shotfs takes two WAN round trips.
- **stat.** SeaweedFS lets the kernel answer from its cache, 20 to 50 times as fast and possibly stale. Syncthing's files are local.
- **CPU.** shotfs runs about 30 processes here and stores four copies, so the 8-vCPU VMs limit its rate.
