# A file per chunk, or packed segments

## Problem

667 frames/s need four durable copies each: 2,670 puts/s, all on one disk in a dev cluster. A 20 TB volume of 100 KB
frames has 200 million chunks, which every sweep lists and which a restart must not have to count.

## Options

Commit 5cb9067 has both, and `BenchmarkPut` there compares them.

- **Files:** temporary file, fdatasync, rename, directory sync.
- **Segments:** one committer appends a group of records, syncs the segment, then syncs a Pebble index. Deletion punches
  a hole, so nothing is compacted and the bytes of a confined file are gone at once.

ext4 on a virtual disk, 32 cores, shared with other work (load average 70 to 540). Three alternating runs, all shown.

| MB/s | Files | Segments |
| --- | --- | --- |
| 100 KB, 1 writer | 35, 30, 29 | 49, 94, 103 |
| 100 KB, 32 writers | 240, 230, 226 | 349, 532, 858 |
| 4 MiB, 1 writer | 270, 252, 246 | 582, 907, 679 |
| 4 MiB, 32 writers | 1,488, 1,628, 1,775 | 888, 886, 893 |

| 100 KB, 32 writers | Files | Segments |
| --- | --- | --- |
| Put p99, ms | 65, 28, 26 | 27, 8, 12 |
| List, µs per chunk | 54, 23, 19 | 1.6, 1.5, 0.9 |
| Delete, µs per chunk | 878, 282, 227 | 543, 273, 203 |

## A wrong guess

We expected fsync to be the only cost. With buffered writes (commit fc0a411, idle machine), segments reached 648 MB/s
for 32 writers of 4 MiB against 2,432 MB/s for files: one thread could not fill the page cache fast enough. `dd` agreed:
218 and 342 MB/s buffered, 976 and 1,100 MB/s direct. Direct I/O raised segments to 890 MB/s. Its cost, not measured, is
that the first read of a new chunk comes from the disk.

## Decision

Segments. Files stayed near 2,300 small puts/s, below the load above. Segments lose one row by up to 2 x, but 890 MB/s
per volume is seven WAN links. If that row matters, try several active segments, so that copying overlaps with I/O.

The price is an index that can be lost. Records carry their ID and checksum, but nothing rebuilds an index from them;
the site's second copy is the recovery. Recovery as first written would have erased such segments as uncommitted, so
the store now refuses to open them.

## One sync

A group synced its segment and then the index. Since `2cbd5e5` a group of new records syncs only the segment: a restart
verifies the records that follow the durable part of the index, at most 8 MiB and one group, and indexes them again. Deletions,
replacements and new segments still sync the index. It saves [2 ms per save and 13% of the volumes' CPU time](message-cost.md).

The replay stops at the first record that fails its checksum, because a file's bytes could imitate a header. So a flipped bit
in that tail, together with a crash, also costs this volume its later copies there, and repair restores them from the other three.
