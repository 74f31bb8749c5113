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

The largest process stayed under 1.1 GiB. None of these was traced:

- 1,413 calls exceeded P5's bounds; the first five were saves at the cut-off site that waited 10.5 s, against 10.
- Two retries of failed saves failed after the cut, when no fault allowed it.
- The last third was slower than the first, and one save took 38 s. The returning site's mounts had 70,000 failed saves then, which still took 1.6 GiB at the end.
- The connected sites' growth slowed to about 1% a minute by the end of the cut, but did not stop.

## Power loss

`power-loss-site` serves each data directory through FUSE, logs what each write replaces, and undoes the writes that no fsync followed. Changes to directories count as durable.
Eight such faults on 11 volumes per site, on a machine of 32 cores, gave no violation.
