# Repair beside saves

The targets are a repair within 1.5 times its floor, and saves within twice their p99 meanwhile.

`BenchmarkRepair` removes one of 12 machines with stripes of 8+2 and chunks of 4 MiB. Its floor is the time to read the same stripes intact, plus an eighth. All volumes are in one
process on one disk of an idle 32-core machine, so they share one device, and a repair lasts only seconds. Each cell has three alternating runs.

| Build | Without saves, times the floor | With 80 saves a second, times the floor | Save p99 before the repair, ms | During it, ms |
| --- | --- | --- | --- | --- |
| Eight rebuilds at a time on each volume, as before | 1.36, 1.20, 1.37 | 1.79, 1.73, 1.48 | 65, 25, 27 | 505, 313, 413 |
| Digests, and 64 MiB/s once a save has been slow | 1.01, 1.10, 1.12 | 2.72, 2.93, 2.77 | 23, 21, 27 | 240, 281, 338 |

The next runs were on three cores and tmpfs, where the CPU is the limit, with 300 stripes and 10 saves a second. Each p99 is of about 30 saves.

| Build | Times the floor | Save p99 before the repair, ms | During it, ms |
| --- | --- | --- | --- |
| Digests, and eight rebuilds at a time | 1.31, 1.31, 1.47 | 79, 55, 32 | 896, 482, 616 |
| **Digests, and one chunk at a time beside saves** | 1.67, 1.36, 1.47 | 53, 37, 43 | 118, 124, 115 |

Saves take 2.2 to 3.4 times as long, so **that target is missed** for the local part of a save. A close also has two round trips to another site, which were not in these runs.

**Reacting to slow saves was too late.** The first 88 rebuilds were in flight before any write had been timed. So a volume that has saves now moves the bytes of one chunk at a time from the start.
Each rebuild reads eight disks and every volume rebuilds, so that should still keep hard disks busy; it was not measured on them. A chunk that the next loss would destroy is never slowed.

**A save is told from a repair by the time in its ID.** A rebuilt fragment keeps its writer's lease, and counting all writes let a repair slow itself.

## On hard disks

One shared device hides where saves wait. Each rebuild reads eight disks, so with one rebuild on each volume, each disk has about eight reads queued ahead of a save's write, and again ahead of its sync.
`BenchmarkRepair -hard-disks -stripes 600 -save-rate 8` gives each volume an emulated disk of 8 ms and 200 MB/s. Three alternating runs on four cores of a busy machine; each p99 is the slowest of about 60 saves.

| Build | Times the floor | Save p99 before the repair, ms | During it, ms |
| --- | --- | --- | --- |
| One chunk at a time beside saves | 1.49, 1.48, 1.60 | 52, 56, 50 | 171, 167, 193 |
| **And one read at a time on each disk** | 1.47, 1.47, 2.05 | 52, 57, 66 | 135, 127, 531 |

The third run of the second row shared its cores with a compiler. Without it, saves take 2.2 to 2.6 times as long instead of 3.0 to 3.9, so **the target is still missed** for the local part of a save.
What remains for a save is one read ahead of its write, one ahead of its sync, and the commit of a rebuilt fragment: about 60 ms on the slowest of nine disks. A close adds two round trips of 80 ms or more to both sides of the ratio.

A read that also waited for a running commit, for at most twice its own time, gave 2.6, 1.9 and 3.0 times. That is within the noise, so it was not kept.

**The floor itself is far from the disks' rate.** Rebuilds go by group, so each read of 512 KiB is a seek, and a disk delivers 49 MB/s. A lost machine then takes 70 hours and not 17. Reading in the order of the segments would need all eight holders to agree on an order. It was not built.

## Fragments on spares

In the first run at full size, periodic passes moved 36,000 fragments from spares to their holders during the peak, mostly onto the slowest machines. Such a stripe is complete, so the move now waits while
the spare is busy or the holder lags, and so does a periodic pass. A chunk over six hours old moves regardless, or an added volume would never fill at a site that is always busy.
Nothing waits while a volume is lost or draining. The gain was not measured.
