# Hot chunks

3,000 mounts that read a 20 GB texture set need 60 TB from a few volumes. Redirecting readers over the site's volumes
only spreads that; mounts must serve each other. Built in 3c067e9.

## Decisions

These were reasoned, not measured against their alternatives.

- **The primary is the tracker.** Every read already goes there, so a cold read has no extra round trip. It pays one
  table insert: 4 µs on a loaded machine (`go test -bench ColdRead ./internal/volume/tracker`). Hashing chunks onto mounts
  would send chunk IDs, which are capabilities, to mounts confined to other subtrees.
- **Hot means three recent holders of the same blocks.** Concurrency is the wrong signal: 3,000 tile readers on 5,000
  chunks saturate the volumes with fewer than one concurrent reader per chunk.
- **SHA-256 from the volume.** The stored XXH64 checksums detect accidents but can be forged. The primary hashes only hot
  blocks, once, so saves and cold reads do not pay for it.
- **A tree that is almost chains.** A holder stays listed after a referral with probability 0.25, later 0.05. Chains of 1,000 hops add
  too much delay; in a binary tree the inner nodes upload twice what they read. Pieces are forwarded as they arrive.
- **One referral per read.** A second could name a mount that waits for the reader.
- **Mirroring on the successor.** A killed primary takes its cache with it, so the next volume caches the fetched blocks
  of chunks that three clients have read.
- **One disk cache.** Volumes and mounts both kept a sparse file per chunk with verified reads and LRU eviction. The
  volume's became `internal/diskcache`, and took the mount's recovery of the eviction order from modification times.

## On 100 one-core machines: no run finished

3,000 readers on 100 mounts read 1 GiB in full (107 GB in all) through 12 one-core volumes, from a site 250 ms away.
The machines' network tunnels share that core, and over 300 unrelated machines were joining the same network. Each run was
stopped at a fixed time, which was a mistake: the limits were guessed from the floors, with no small trial first.

| Run | Stopped after | Delivered to mounts | From other mounts | Read by volumes | Failed fetches |
| --- | --- | --- | --- | --- | --- |
| Fan-out | 45 s | 21 GB | 89% | 55 GB | 7,130 |
| `--no-fanout` | 110 s | 18 GB | none | 93 GB | 12,200 |
| Fan-out, a volume killed at 7 s | 45 s | 65 GB | 93% | 79 GB | 0 |

Failed fetches ended readers with EIO, so the first two rows are not rates. Three more runs (tiles of 20 GB on 100 and on
3,000 mounts; 32 MiB on 3,000 mounts) did not finish either.

- Volumes read 79 GB to send 5 GB. Every waiting read-ahead and referral read the range's cached pieces again. Since
  68da617 they wait only for missing blocks, and one referral reads for all. Its gain on those machines is not measured.
- Running volumes were declared unreachable, in 24-volume saves too. See "False suspicion" below; those runs were not repeated.

## WAN bytes of tile readers

| Readers, mounts, tiles each, set | WAN bytes / unique bytes |
| --- | --- |
| 60, 6, 16, 1 GiB | 1.003 |
| 300, 6, 16, 256 MiB | 1.008; 1.000 with `POSIX_FADV_RANDOM` |
| 3,000, 12, 16, 1 GiB | 1.55; 1.34 with a volume killed |
| 3,000, 12, 4, 1 GiB | 1.16; 1.70 with a volume killed |

The first guess was the kernel's read-ahead, but in the second row it explains under 1%. The last two rows ran at load
averages of up to 1,000 on 32 cores, and 1.55 is more than the whole set, so some blocks crossed twice. The likely cause
is false suspicion after 0.5 s, which makes a second volume act as primary or hedges a WAN request.

## False suspicion

The failure detector judged a volume only by probes, which queue behind chunk bytes and other goroutines. A probe 0.5 s late
hedged every running call to that volume, adding load. It was canceled after 2 s, so a volume that answered in 2.1 s stayed
down. Time for which the observer itself was not scheduled counted too. 596224e makes four changes, measured only together:

- Any byte from the volume, on any connection to it, ends a silence.
- A probe lasts for 9 s of silence, so a late answer counts.
- Silence is counted in ticks of 50 ms, and a starved observer misses ticks.
- Each silence that turns out to be slowness widens the limits for 10 s, up to 1.25 s for suspicion and 7 s for failure.

| Whole dev cluster on one core (`taskset`) of a loaded machine | Before | After |
| --- | --- | --- |
| `bench textures --mounts 4 --readers 40`, alternating: WAN bytes / unique bytes | 1.40, 1.18, 2.85 | 1.000, 1.031, 1.000 |
| 16 files of 12 MiB saved, then read at another site: link bytes / file bytes (2 at most are needed) | 3.57, 5.62 | 1.96, 1.74 |
| The same: seconds | 14, 25 | 13, 11 |

With 60 busy loops on that core nearly all 16 closes fail, before and after. Before, some errors called a running volume
unreachable. Now all are timeouts: the chunks share the core, and none of a file's finishes within `save_timeout`.

3,000 readers of 4 tiles now move 1.003 x, and 1.036 to 1.045 x with a volume killed. This is not the change's gain: at the
load of these runs the old detector gave 1.034 with a kill, so the 1.16 and 1.70 above were not reproduced.

A separate connection for probes was rejected without a trial: it doubles the connections of 20,400 mounts, and does not
help when the CPU is the queue.

## From 6.9 x the floor to 1.8 x

The 6.9 x was measured against the WAN floor alone, on machines whose own network had no known limit. Capping each reader at
150 Mbit/s gives that floor: 14.3 s for 256 MiB. The old code then took over 3 x, and three causes showed in its metrics.

- **Store and forward.** A mount delivered a range from a volume only when all 4 MiB had arrived, and each further hop waited
  for 512 KiB, although the docs said otherwise. With eight chunks sharing a link, that is 0.2 s per hop.
- **Fixed timeouts.** Eight chunks need 1.8 s on a full link, and a handshake queues behind them. So healthy peers were
  reported silent, everyone behind a slow mount gave up together after 3 s, and volumes served 19 to 41% of three sampled
  mounts' bytes. Now a peer is charged only its share of the time, and says when it is itself waiting. Volumes serve 0 to 3%.
- **Branches.** A chain runs at the rate of its busiest mount. Three sampled mounts sent 0.72 to 1.13 x what they read.

Each row is one run, with 30 readers per machine. WAN bytes were 1.000 x in all but the first, where they were not recorded.

| Change | Machines | Last reader | x floor |
| --- | --- | --- | --- |
| Before (3346e8a) | 57 | at least 44 s | 3.1 |
| Blocks forwarded singly, shared timeouts (4a08c78, 0bcc1e5; not measured apart) | 57 | 32.8 s | 2.29 |
| Branch probability 0.04 (912f83d has 0.05) | 57 | 28.8 s | 2.01 |
| That, with 9,000-byte packets in place of 60,000: no gain | 57 | 29.2 s | 2.04 |
| 3a6185f, which has the changes above | 100 | 28.7 s | 2.00 |
| That, with 64 MiB of read-ahead in place of 32: not kept, since it doubles the memory per open file | 100 | 27.2 s | 1.90 |
| That, with [Reno](volume-scaling.md#incast) in place of BBR, and 32 MiB | 100 | 25.7 s | 1.80 |

Twice the set took 46.9 s, so about 4.5 s is the start and the rest runs at 1.5 x the floor. A reader gets a different
peer for almost every chunk, so each begins with a handshake and slow start. Stable peers were not tried. Handshakes are
only 4% of a mount's CPU.

Without caps the same one-core machines are limited by CPU: 6.8 x the WAN floor, 10% idle. The mount takes 11 ms per MB
there, a third of the total; the rest is the tunnel and 30 readers that each verify every byte. In its profile, system
calls are 39%, SHA-256 and AES 21%, and copies 10%.

**Streaming returned wrong bytes for five minutes** (4a08c78 to 0bcc1e5). When a read was hedged, one volume could send blocks
and the other then win with a referral, whose blocks were appended from the start of the range. The benchmark's tile
checksums found it, on a machine at load 1,200. `TestReferralAfterBlocksOfAHedgedReadContinuesBehindThem` covers it.
Four later runs, with two of eight volumes always paused for about a second each, had no wrong read and moved 1.00 to 1.19 x
over the WAN. In three of them mounts were paused too.
