# Real frames on links of 10 Gbit/s

On such links 8c0a23f read a cold shot at a fifth of the link, and spent 22 CPU seconds on each saved or delivered gigabyte.

## The roofline

`go test ./test/roofline -bench .` measures each term. These are single runs on an idle 8-vCPU AMD EPYC virtual machine with ext4.

| Term | CPU s/GB |
| --- | --- |
| Copy, outside the processor's caches | 0.07 |
| Block checksums | 0.07 |
| AES-GCM, one direction | 0.39 |
| Loopback TCP, both ends | 0.57 |
| **One hop at best:** TCP and AES twice | **1.35** |
| One hop of plain `crypto/tls`, which makes a system call for each record of 16 KiB | 1.89 |
| One hop of gRPC in 8c0a23f | 2.58 |
| First touch of process memory, in small and in huge pages | 0.90, 0.06 |
| Synced write, direct | 0.20 |
| Synced write through the page cache; into memory that the machine has used before (on the 32-vCPU machine) | 4.83; 0.46 |
| Read from the disk, direct and through the page cache | 0.13, 0.83 |

| For each byte | Saved | Delivered cold |
| --- | --- | --- |
| Hops | 4: mount, second local copy, link, second remote copy. 5.4 | 2: link, mount. 2.7 |
| Checksums | 5. 0.35 | 4. 0.28 |
| Disk | 4 writes. 0.8 | A read at the holder, a write and a read of the site's cache, a write of the mount's. 0.66 |
| FUSE | 2 copies. 0.14 | 2 copies. 0.14 |
| **Floor, CPU s/GB** | **6.7** | **3.8** |
| The same with the hop and the page cache of 8c0a23f | 11.6 | 7.4 to 16 |

So the target of 8 for saves is out of reach with gRPC's hop, and even with plain TLS (8.9).

For a frame of 13 MB, 8c0a23f sends 25 pieces per hop, and asks the link's coordinator for 25 grants. HTTP/2 cuts them into
800 frames of 16 KiB, and each can wake the receiving goroutine. Four chunks in four copies need at most 16 syncs.

A cold shot of 3.12 GB needs 2.71 s at 92% of the link. The target is 3.49 s, which leaves three round trips of 250 ms for
the start. One bandwidth-delay product is 312 MB, and a reader's window was 256 MiB.

## The transport

| One hop (`BenchmarkHop`), CPU s/GB | Idle 32 vCPUs, one run | 8 vCPUs beside another benchmark, three runs |
| --- | --- | --- |
| TCP without encryption | 0.57 | 0.72 to 0.89 |
| Plain TLS without any header: the floor of a separate protocol | 1.53 | 2.18 to 2.27 |
| gRPC messages | 2.43 | 2.98 to 3.79 |
| Attachments (chosen) | 1.60 | 2.00 to 2.88 |

A separate protocol would have needed its own connections, multiplexing, cancellation, keepalive and authorization, to gain
5%. Attachments put frames of 512 KiB under HTTP/2 on the same TLS connection, and leave all of that to gRPC. So chunk bytes
still use one kind of connection, with one certificate check. Peers of version 2 and chunks under 64 KiB use gRPC messages.

**Forwarding as bytes arrive** was built only in `BenchmarkRelay`. Over two hops on a busy machine a chunk took 7.1 to 10.2 ms
instead of 11.9 to 14.1 ms. That is 5 ms of a close whose floor is 160 ms, and the chunks of a frame already overlap. A volume
would have to send unverified bytes over the link, and a slow mount would hold memory at four volumes. It was not adopted.

**Direct I/O** costs a sixth of a read through the page cache, but a texture that 3,000 mounts read must not come from the
disk each time. So a volume remembers 65,536 recent reads, and only a repeated one fills the page cache. Its cache of fetched
chunks stays buffered, because those are read a second later.

The direct connections and raw socket calls of [message-cost.md](message-cost.md) were not measured again, and remain.

## Cold shots on separate machines

Each site had three volumes of 4 vCPUs, 250 ms apart, with `bandwidth` at 3 Gbit/s. The path carried less than that: plain TCP
brought the client 286 and 309 MB/s from the other site, and 324 and 291 MB/s from its own volumes. `ss` showed about 10% of
our bytes retransmitted, and the first guess was that the pacer's penalty for them halved the rate. It was wrong:

| Loss penalty | Piece, KiB | Connections, in windows | 120 frames, s |
| --- | --- | --- | --- |
| 8 (kept) | 1,024 | 2 (kept) | 13.0; 11.4 with the page caches filled beforehand |
| 8 | 512 | 2 | 13.0 |
| 8 | 512 | 1 | 12.9 |
| 20 | 512 | 2 | 14.8 |
| 1 | 1,024 | 2 | 15.6 |
| 4 | 512 | 1 | Over 15 |
| 1; 2 | 512 | 4 | Over 16; over 13 |

The volumes needed 3 s to reach about 180 MB/s and stayed there, with their processors a third busy. Each also sends the same
bytes on to the client, which the TCP measurement did not. Which queue drops the packets was not found.

240 frames then took 23.8 s, and over 26 s twice, against 35.3 s, over 40 s and 35.2 s for 8c0a23f, alternately. The timeouts
were too short for the slower runs, in which the cluster had just been upgraded and other loads shared the network.

## Each change by itself

Each row adds one change. Cells are two runs on tmpfs, of 100 cold frames or 2 s of saves. The machine's load average was 50
to 320 and fell during the second series, so differences of less than 15% prove nothing.

| Change | Cold shot, s | Cold, CPU s/GB of volumes and mounts | Saved, the same |
| --- | --- | --- | --- |
| None | 7.2, 4.0 | 23.1, 15.7 | 22.5, 23.8 |
| Attachments | 5.4, 4.0 | 16.1, 14.0 | 22.5, 20.2 |
| Larger segments in the emulator: its 2.4, 2.1 s/GB became 2.1, 1.9 | 6.2, 4.1 | 15.4, 15.2 | |
| Derived windows and budgets | 5.5, 3.8 | 15.8, 14.9 | 21.4, 22.0 |
| The next frames in the mount's memory | 5.1, 2.7 | 15.5, 14.5 | |
| Kernel read-ahead of 1 MiB | 5.2, 2.4 | 14.6, 12.0 | |
| Pieces of 2 MiB | 3.4, 2.3 | 13.4, 11.4 | 21.3, 23.7 |
| Huge pages (c7f6fb4, removed) | 3.5, 3.3 | 14.9, 13.6 | 27.0, 26.2 |
| Direct reads, which tmpfs cannot show | 3.6, 2.4 | 14.9, 12.8 | |
| Reused buffers | 3.3, 3.3 | 10.9, 11.8 | 21.7, 17.0 |
| Direct writes of the mount's cache, likewise | 3.8, 3.0 | 12.7, 11.5 | |

Huge pages won their microbenchmark by 15 times and lost all four comparisons here.

## Against 8c0a23f

Three alternating runs on an idle 32-vCPU machine, driven by one benchmark program. The new build still asked for huge pages.

| | 8c0a23f | New |
| --- | --- | --- |
| 240 frames of 13 MB, over bytes / bandwidth | 3.13, 3.15, 3.35 | 1.76, 1.67, 1.71 |
| 60 frames of 50 MB | 3.00, 2.84, 2.85 | 1.73, 1.73, 1.68 |
| CPU s/GB delivered | 13.5, 13.3, 14.4 | 7.4, 7.3, 7.4 |
| Saved MB/s | 894, 933, 978 | 1,026, 1,064, 1,176 |
| CPU s/GB saved | 21.8, 21.0, 19.8 | 17.8, 17.3, 15.9 |
| Slowest of 80 publishes during those saves, ms | 496, 600, 589 | **993, 711, 972** |

The publishes became slower, and the cause was not found. The larger budget for saves is the first suspect.

The benchmark itself had been a limit: ChaCha8 generated the expected bytes at 1.5 GB/s, on the reader's thread. AES gives
6.3 GB/s, which alone took 8c0a23f from 4.2 x to 3.1 x. The reader now needs 14 ms for a frame that the link carries in 11.

Saves are far from their floor. In a saving volume, 20% of the CPU time went to tmpfs, 21% to AES, 13% to copies and 12% to
sockets. Mounts still allocate their write buffers, and spill them when many writers share one.

A first series of the main job on separate machines gave no result, because its sites had different numbers of workers. The
second, in docs/scaling.md, did not include 8c0a23f.
