# How the client reads

All figures are from a 32-core machine that other work kept at a load average of 60 to 390. They
show where time goes, not what idle hardware reaches.

## Read-ahead

Two readers want opposite things. A player reads whole frames in order, and at 250 ms needs 31 MB in
flight per link of 1 Gbit/s: several files ahead. A renderer reads under 1% of each texture, and
UDIM textures are numbered like frames (`t.1001.tx`), so names alone must not start a fetch.

- Within a file, nothing is fetched ahead until 256 KiB were read in order from the start, or 2 MiB elsewhere.
- Across files, prediction starts when a file follows one that was at least three quarters read.
  Frame numbers are extrapolated rather than listed, which also covers steps, reverse play,
  unpadded numbers and interleaved sequences. Other names follow directory order.
- The window doubles with each hit, to 256 MiB or 512 files. Large files go only as far as the site's
  cache. In the client's LRU they would need twice the window, since blocks just read evict blocks not yet read.

One thread reading through a mount, 250 ms from both holders, links of 1 Gbit/s:

| Files | Result |
| --- | --- |
| 44 x 13 MB | 3.54 s and 3.46 s, against 4.58 s for one link. The first two frames take 0.7 to 1.1 s; the rest arrive at 200 to 220 MB/s |
| 2,000 to 4,000 x 100 KB | 285 to 312 files/s |

The guess that the small files were limited by the window was wrong. All but two were prefetched and each
byte was fetched once. Rereading them from the page cache gave only 448 files/s, and a bare `stat` took 1.9 ms.
The limit is the latency of the barrier in each lookup.

## The client's share of a barrier

At first every batch went from the caller to a dispatcher goroutine, then to a goroutine per hedged attempt,
and back. Now a caller that finds the stream idle does the exchange itself, and goroutines take over only for
failover or contention. `BenchmarkSerialQuery`, against a server without Raft, alternating with a prototype of the change:

| Design | Microseconds per query |
| --- | --- |
| Dispatcher and attempt goroutines | 318, 347, 313, 393 |
| Caller's goroutine | 165, 182, 222, 256 |

## Passing a paused node

A timeout cannot tell a paused leader from a mutation that waits for the WAN. So a slow attempt is never
canceled. After 400 ms the same request also goes to other nodes, which only name the leader until there is
a new one. With each of three meta nodes paused in turn, the worst `stat` took 0.67 s and the worst save 0.56 s.

## Disk cache

One sparse file per chunk, with a checksum per 64 KiB block in its header, and no fsync or journal. An absent,
torn or corrupt block fails the same check and is a miss, so there is no recovery code.
