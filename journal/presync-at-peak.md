# Publishing at peak during a pre-sync

The first run of `bench deliver --topology six-sites.yaml --presync 1 --duration 25s --publish-rate 40` had a publish p99
of 5.7 s, against 586 ms without the pre-sync. The suspects were the one disk that all 110 processes share, CPU, a queue
on the link, location reports, recalls and the order of traffic classes.

## Evidence

Runs 1 to 4 followed each other on a new 32-vCPU virtual machine, at `6fd24b8`. Runs 5 to 8 were at `9aade9a` on another,
after filling and emptying tmpfs to exclude the first touch of memory. `/proc/stat`, `/proc/diskstats` and the
metrics of lon and sel were sampled every 3 s. The last three columns are means over the worst such interval of the load.

| Run | Data on | Frames/min | Link used | Publish p99, ms | Disk write, ms | Raft commit at lon, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Disk | 22,449 | 72% | 4,560 | 39 | 373 | 11 |
| 2 | tmpfs | 39,584 | 91% | 481 | | 2 | 0 |
| 3 | Disk, with the throttle below | 31,211 | 69% | 4,350 | 42 | 607 | 1 |
| 4 | Disk | 39,572 | 91% | 556 | 1 | 7 | 1 |
| 5 | Disk | 23,788 | 70% | 4,990 | 40 | 415 | 6 |
| 6 | Disk, `--kill leader` | 39,575 | 91% | 1,010; worst 1,650 | 1 | 7 | 2 |
| 7 | Disk, `--kill volume` | 39,271 | 90% | 2,110; worst 2,650 | 14 | 155 | 3 |
| 8 | tmpfs | 39,567 | 91% | 480 | | 2 | 0 |
| 9 | tmpfs, on a third machine | 39,551 | 91% | 504 | | 3 | 4 |

- On tmpfs the link is as full as the pacer allows, and the p99 is 67 ms over the floor. Demand transfers waited 1 to 3 ms
  for their links on average. That excludes the link queue, location reports, recalls and the order of classes.
- The one disk takes what 36 would: 550 MB/s in 15,000 writes a second, and 250 MB/s of reads. It sustains that at times.
  When a write takes 40 ms instead, a Raft commit takes 400 to 600 ms, at all sites together, and a publish needs several in a row.
- In run 1 the host also withheld 5 to 11 cores throughout the load.
- Why the virtual disk stalls is not established. Stalls began 20 to 30 s after the backlog was written, which
  suggests the host's writeback, but runs 4 and 6 had none. The guest's dirty pages kept growing as those of runs 5 and 7 began.

## Changes

- **Failed: throttling pre-sync by disk latency.** A volume doubled the interval between its background stores, up to 1 s,
  after each that took over 150 ms. In run 3 reads fell from 265 to 61 MB/s, and the disk stalled all the same. It gave up
  a quarter of the link for no gain, so it was not kept. It was tried once, and never on a disk that is steadily slow.
- **Kept: one hole is punched at a time** (`9aade9a`). During a stall, one volume had 40 goroutines in `fallocate`. Nothing
  is deleted in this load, so these were presumably hedged saves replacing each other's copies. Each takes the inode lock of
  the segment that the committer appends to. In `BenchmarkPutDuringErasure`, alternating, a Put went from 23.8, 24.1 and
  28.5 ms to 12.2, 13.1 and 14.8 ms. It made no visible difference to a whole run (run 5).

## A disk that slows down

Six more runs sampled the device every 2 s. In the two with a stall, it wrote only 280 to 425 MB/s, although requests fell from
15,000 to about 1,500 a second and flushes from 2,900 to under 100. So the limit is bytes and not syncs, and a better log cannot
help: the frames alone need 300 MB/s. The guest's writeback was a wrong guess, since its dirty pages expire only after 600 s and
this ext4 has no journal. Two other runs had a p99 of 2 s, from something outside the sampled 22 s.

- **No read-ahead on segments** (`6aa1915`). The volumes read 140 MB/s instead of 250. The disk still stalled in one run of three.
- **A duplicate save keeps an intact chunk** (`6aa1915`). It matters only during a stall, and was not measured.
- **Pre-sync backs off when saves are slow** (`51ccda1`, `b96e182`). The failed throttle above watched pre-sync's own writes
  and could not go below 4 MiB/s per volume. This one watches the saves, from 50 ms, and goes down to 1 MiB/s.

That backoff was later [replaced](shot-delivery.md#saves-first-at-each-disk).

The real disk cannot be slowed on demand, so a scratch build queued all segment and log writes of two sites at a shared 350 MB/s,
of which saves took 280. Other work saturated the machine, and some stalls began with no pre-sync write at all.

| Backoff | Runs | Mean Raft commit, ms | Publish p50, s | Publish p99, s |
| --- | --- | --- | --- | --- |
| Off | 2 | 283, 670 | 11.5, 16.6 | 19, 25 |
| On | 8 | 19 to 68, in the six that sampled it | 0.26 to 0.78 | 1.1 to 3.1 |
| On, with the machine at its busiest | 1 | 57 | 4.7 | 20 |

Also pausing pre-sync while a save is overdue, before it ends, showed no gain in seven pairs of runs and was not kept.

At `1099251` three runs on the real disk had a p99 of 510 to 555 ms with the link 90% used. The disk did not slow down in them,
so they show only that the backoff costs nothing on a healthy disk. The p99 was 176 to 254 ms over the floor, with a mean Raft
commit of 3 to 5 ms and 25 of the 32 cores busy.
