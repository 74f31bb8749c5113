# A mount limits its nodes

**Problem.** A mount keeps a node until the kernel sends FORGET, which it does only when the machine is short of memory. A node costs 2.1 KB
of resident memory, with its inode and the collector's slack, so a scan of 1.5 million files left 3.9 GB in the mount.

**Decision.** Above 200,000 nodes the mount sends FUSE_NOTIFY_PRUNE for the least recently looked up. The kernel then drops their entries unless
they are in use, as it would under memory pressure, so the mount meets no new order of requests. A pruned file loses its cached pages, but not
its chunks in the disk cache. The oldest are chosen from random samples of 1,024, so a lookup pays for one counter and no list.

`du` in 8 processes over small files in 400 directories, with one site, on three shared cores, tmpfs and Linux 7.3. Each row is one run.

| Limit | Files | Nodes at the end | Peak resident memory | The mount's CPU per file |
| --- | --- | --- | --- | --- |
| None | 577,502 | 577,504 | 1,238 MiB | 111 µs |
| 250,000 | 577,502 | 250,000 | 780 MiB | 125 µs |
| 200,000 | 577,502 | 200,000 | 706 MiB | 133 µs |
| 200,000 | 1,307,731 | 200,000 | 738 MiB | 131 µs |

The last run grew by 2 MiB in its last 20 s. The cost in CPU includes the FORGET requests and the kernel's eviction, which were deferred before, not avoided.
The lower limit leaves room for files with chunk lists, which were not measured. With a limit of 4 nodes and a prune every 20 ms,
nine groups of tests of `test/filesystem` passed, those of kernel caches, closes, locked drafts and concurrent name changes among them.

## A limit in bytes

The count was no bound: a node keeps its chunk list, at 140 bytes a chunk, and its inline bytes. So the limit is now also the number of nodes that fit into 256 MiB, at the
mean size of a random sample of 1,024. A running total would have needed an update wherever a node's inode changes. The entry cache counted encoded bytes, a third of the decoded ones.

`du` in 8 processes over a tree of `bench namespace --chunks N`, on four shared cores. Each row is one run.

| Limit | Files; chunks of each | Nodes at the end | Peak resident memory |
| --- | --- | --- | --- |
| 200,000 nodes | 1.4 million; 4 | 199,997 | 948 MiB |
| 256 MiB | 1.5 million; 4 | 139,087 | 758 MiB |
| 200,000 nodes | 250,000; 64 | 200,825 | 3,616 MiB |
| 256 MiB | The same | 26,931 and 26,713 | 1,075 and 1,088 MiB, in two runs |
| With the entry cache's decoded bytes | The same | 27,457 | 889 MiB |

Inline files were not measured. The nodes of snapshots are still limited only by their count.

## Options

- **Invalidate entries, which every kernel supports.** Rejected by reading. That takes the parent's lock, makes a path that is in use show as deleted, and
  detaches whatever is mounted on it. The mount sees no `O_PATH` descriptor or mount point, so it cannot spare those.
- **Smaller nodes.** That lowers the slope, and bounds nothing.

## Limits

The notification needs Linux 6.18. On an older kernel the mount logs one warning at the limit, and keeps its nodes until memory is short, as before.
Open files, watched files, working directories and the ancestors of cached files stay, whatever their number.
