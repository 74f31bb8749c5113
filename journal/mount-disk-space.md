# Sharing a mount's disk between the cache and unsaved bytes

## Problem

The read cache knew only `--cache-size`. On a smaller or shared disk it took all free space. A file above the 256 MiB write
buffer then got ENOSPC, and a failed save could not keep its bytes.

## Options

| Option | Why not alone |
| --- | --- |
| Leave a reserve free | No reserve fits every file, and other programs use it up. |
| Call statfs before each spilled write | It costs a call per write, races with other writers and misses quotas. |
| Evict after ENOSPC or EDQUOT, and repeat the write | The disk would usually be full for every other program on the machine. |

The cache does the first (5% of the disk, at most 1 GiB) and the last. Each repetition halves the cache, because a failed
save is written again from its start. Nothing is cached on disk meanwhile: a reader would take the space back.
