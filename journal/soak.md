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

## Power loss

`power-loss-site` serves each data directory through FUSE, logs what each write replaces, and undoes the writes that no fsync followed. Changes to directories count as durable.
Eight such faults on 11 volumes per site, on a machine of 32 cores, gave no violation.
