# The soak

`shotfs bench faults soak` looks for what only time shows: growth of memory or disk, a rate that decays, and faults on disks that are nearly full.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| What fills the disks | Files that are never deleted, saved under `durability: site` until each site stores 80% | A cut holds back a whole retention of garbage. Disks that were 80% full of retained versions must overflow, and the studio's are not |
| Frame sizes | 2 KiB, and 256 KiB for one in a hundred | Stripes for all would need 650 GB for a retention of 200 s and a cut. The rate of files is the peak's, and that of bytes is not |
| Small frames as chunks | `confine_to` every location | They would be inline, and never reach a volume or the deletion queue |
| Late operations | Skipped, so they lower the achieved rate | A queue in the recorder would hide their wait from the history |

## What it found

The first run had 7 volumes per site, and too little space. After the loss of one, **repair filled the others to 99.8%**, and saves failed with ENOSPC although deletion kept freeing space.
Placement left 2% free, and repair inside a site did not. It now does, except for a chunk that one more loss would destroy.

That run also grew steadily. The cause was the mixed workload's staged trees, which it never deletes, so the soak omits them.

With ten volumes per site, 3 minutes and 2,400 frames a minute on four saturated cores, it found no violation and no save failed at a connected site. The sites stayed between 79 and 89% full, and ended at 81 to 82%.

## At the peak's rate

On a machine of 32 cores with 24 GB of disk, the run of 30 minutes at e365b8c5 **failed**. It passed through the volume's loss and the restart of all 39 nodes at 80 to 83% full, with 22 cores busy.
Four and a half minutes into the cut, the connected sites were 93 and 94% full and their volumes began to refuse saves, both within the same second. The cluster then had 22 GB on the machine's one disk, which
is the inferred cause. Later the meta nodes refused changes too, so the site could not catch up, and the recorders could not write. The checker counted 133,166 violations of availability and 7,182 of P5's time bound,
the first five of each from the seconds in which the refusals began. It found no wrong read, and no final audit ran.

The mounts' failed saves took 1.3 GB by then, and the bucket 3.2 GB. The estimate of 25 GB had left too little for those.

A run of 18 minutes at bb46afc3, with a cut of 6 minutes and a retention of 2, fitted that disk. **It lost nothing and read nothing wrongly, but it failed too.** Its audits made 69,918 reads at the three sites.

| Interval | Frames/min, of 40,000 | Failed saves outside the cut-off site's outage | Save p50; p99, ms | Sites, % full |
| --- | --- | --- | --- | --- |
| First third: a volume's loss, and the restart of all nodes | 39,986 | 0 | 247; 917 | 80 to 92 |
| The cut; a third of the mounts cannot save | 26,664 | 0 | 471; 1,290 | The connected ones rose to 98 and 96 |
| Last third | 35,315 | 79 | 283; 12,300 | 72 to 87 |

The largest process stayed under 1.1 GiB. The next section traces these:

- 1,413 calls exceeded P5's bounds; the first five were saves at the cut-off site that waited 10.5 s, against 10.
- Two retries of failed saves failed after the cut, when no fault allowed it.
- The last third was slower than the first, and one save took 38 s. The returning site's mounts had 70,000 failed saves then, which still took 1.6 GiB at the end.
- The connected sites' growth slowed to about 1% a minute by the end of the cut, but did not stop.

## The causes

That run's histories were not kept, so each cause comes from a smaller run: one mount per site at the same rate per mount, a cut of 2 minutes, and 8 saturated cores.
The cut-off mount kept its failed saves on a disk.

### Calls after the cut

Automatic retries were the wrong guess: a mount runs one at a time. Instead every lookup at the returning site stalled for 5.7 s. The leader kept 8 MiB of imports in its Raft log, and a barrier waits until
they are applied. That size suits new files, but overwrites and expiries take the serial path. An open also queues behind the unlinks and the fsyncs of its directory, which hold the kernel's lock for several such waits.

| Bound on the imports in flight; one run each | Slowest commit at the leader | Slowest open; save, s |
| --- | --- | --- |
| 8 MiB | Over 4 s | 10.0; 13.5 |
| By the imports' latency, from 256 KiB | 1 to 2 s | 7.2; 8.7 |
| By their latency, from 32 KiB | 0.5 to 1 s | 4.9; 5.3 |
| 100 ms of the measured time to apply them. **Chosen** | Under 0.26 s | 4.7; 5.0, and 5.0; 7.0 in a second run |

A bound by latency needs the latency of an empty log. Imports that are applied in one batch all report the batch's, so the bound doubled itself. And without a fresh sample, a disk that slows down
would have reduced the imports to the minimum. The time to apply has neither problem. Its price is on a slow disk: at 300 ms per commit, a model imports at 30% of the rate of application.

It costs a fast catch-up nothing. `BenchmarkCatchUpRate` with 600,000 files on 32 cores gave 106,900, 112,400 and 116,700 records a second before, and 118,700, 113,700 and 123,700 after. The times include reconnecting.

The bound follows the leader alone. Followers that got less CPU fell behind it, and lookups at them took up to 3 s. With another job on the same cores, and the third bound, an open took 22 s.

### Failed saves

Each save and each failed lookup scanned all of the mount's failed saves, under one mutex. The first save of a file after the cut also updates the record of each of its failed saves,
and one more mutex covered the flushes of all records. Now an index finds them by name, inode and ID, and each record has its own mutex.

| `BenchmarkFailedSaveLookups`, one run on busy cores | 20,000 failed saves | 200,000 |
| --- | --- | --- |
| Before | 12 ms | 101 ms |
| After | 1.8 µs | 1.8 µs |

The smaller run did not reproduce the 79 failed saves. The shared mutex on a busy disk is their inferred cause.

### Calls at the start of the cut

An fsync of a directory holds the kernel's lock for the 7 s until the outage is known. The opens behind it then have 3 s. They took 0.5 s, but 3.3 s when a test suite shared the cores and opens were already
queuing for 8 s. That gave 41 violations, and a longest wait of 10.5 s. **This is not fixed.** A shorter wait would fail calls under overload, which is silent too.
At most 256 saves per mount are in progress, so it cannot explain all of the 1,413.

### The two retries

They had not failed. After a run the recorder retries its mount's failed saves one by one, and it stopped after 80 s. It recorded the call in progress, in the smaller run 11 ms old, as one that never returned.
Most of those saves are superseded and refused in milliseconds, but one in a hundred commits, in 0.3 s. The mount does not retry these by itself, because a superseded save holds back the later ones.

### Growth in the cut

Nothing leaked. In a cut of four minutes with a retention of 12 s, the bucket's remaining objects grew by 20 of 256 KiB a minute, which is the count of files that the races saved. The workload never deletes those, at any `--load`.
No frame that was saved between 50 and 130 s earlier remained. With 8 connected mounts the races add about 0.6% a minute to each site of the run above (computed). That run's capacity omitted them.

## The full run after those changes

Both defects of the test were corrected first. The recorder now settles failed saves for as long as it advances, with the same 80 s for each call. The capacity counts the races' files, which adds about 21% to the free space.
An independent reviewer, a model, computed that a site would still fill if deletion stopped in the cut.

One run of 30 minutes, with the product of f425c8dc, on 32 cores and tmpfs. **It met every condition but one time bound, so it still exits with 1.** In 2.5 million operations nothing was lost and no read was wrong.

| Interval | Frames/min, of 40,000 | Failed saves outside the cut-off site's outage | Save p50; p99, ms | Sites, % full |
| --- | --- | --- | --- | --- |
| Before any fault | 39,996 | 0 | 186; 332 | 80 to 82 |
| A volume's loss and replacement | 39,999 | 0 | 185; 333 | Up to 92 at its site |
| The restart of all 39 nodes | 39,971 | 0 | 246; 804 | 81 to 83 |
| The cut of 10 minutes; a third of the mounts cannot save | 26,664 | 0 | 275; 447 | The connected ones stayed at 94 to 95 and 92 to 93 for its last 4.5 minutes |
| Last third | 39,996 | 0 | 187; 330 | 89, 85 and 85 at the end |

**Growth stopped in the cut,** after 5.5 minutes, of which the exclusion and the retention are 4. Outside it, the sites grew by 5 to 9 points in the 30 minutes; the races' files are never deleted.
The largest meta node stayed near 0.8 GiB and never exceeded 1.0. The largest mount grew from 0.7 to 0.9 GiB in the last third, and the largest volume from 0.28 to 0.37 GiB.

**The miss: 84 calls waited 10 to 15.2 s.** Of those, 56 are reads or `stat` calls at the returning site, which succeeded; the others were not examined. The five that the report prints read frames that were saved during the cut. Its catch-up had 285,000 records left after 7 s, and ended after 25 s,
which is 18,000 a second of overwrites, removals and expiries, beside the load and with 24 of the 32 cores busy.

| Start of a read or `stat` at that site, s after the cut | 0 to 4 | 4 to 11 | 11 to 16 | 16 to 22 |
| --- | --- | --- | --- | --- |
| Longest | 2.4 | 15.2 | 10.0 | 6.5 |

The longest ended 19 to 23 s after the cut, as the catch-up did. Here the cut is three times the retention, so a frame's current version at that site has often [expired at the others](deletion-in-a-cut.md#the-price).
Each lookup waits up to 7 s for such a version to be superseded. That one open waits more than once is inferred, and it is not fixed. Skipping those states in one step would remove the wait.

## Power loss

`power-loss-site` serves each data directory through FUSE, logs what each write replaces, and undoes the writes that no fsync followed. Changes to directories count as durable.
Eight such faults on 11 volumes per site, on a machine of 32 cores, gave no violation.
