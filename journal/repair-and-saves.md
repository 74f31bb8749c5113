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

## Fragments on spares

In the first run at full size, periodic passes moved 36,000 fragments from spares to their holders during the peak, mostly onto the slowest machines. Such a stripe is complete, so the move now waits while
the spare is busy or the holder lags, and so does a periodic pass. A chunk over six hours old moves regardless, or an added volume would never fill at a site that is always busy.
Nothing waits while a volume is lost or draining. The gain was not measured.
