# The namespace's storage layout

Targets: at most 150 bytes per single-chunk file; an append or a one-chunk overwrite whose record is in proportion to the change;
50,000 commits a second in the state machine. The peak load is 667 a second, and the headroom benchmark needs 6,700.

## Chunk lists

| Option | Problem |
| --- | --- |
| The whole chunk list in each version | An append rewrites the list, and retention keeps every copy: quadratic for a log |
| Chunk state in the chunk index; versions hold only IDs | Each open, and each file of a placement scan, costs a random read per chunk |
| **Extents with a version interval** | Locations are repeated when a restore gives a chunk a second extent. The chunk index lists the extents, so an update reaches all |

Only the last was built. Versions share extents, and a commit writes only those that it adds or supersedes. The extent at offset 0
is inside the inode, and three of the four times are differences from ctime. Changing one chunk of 2,500 gives a record under 400
bytes, and so does each of 1,000 appends.

Result: 102 bytes per file at 480,000 files and 101 at 3 million, with random IDs, checksums, sizes and nanosecond times. 48 of
them are incompressible identifiers: the chunk ID twice, the checksum and the version ID. A hand-written encoding was not needed.
This benchmark was not run at 300 million files.

## Inline bytes

They are stored once, under their chunk, and attached to a record when it is sent. Storing them in the record too would double the
writes, and a later residency rule would have to rewrite retained records. Now the rule needs no special path: placement moves the
chunk to volumes and drops the inline location, and every site deletes the bytes when that drop is stable.

Deleting them as soon as the rule arrives was rejected. Until the move they are the only copy, and the excluded site may be the only
relay to an allowed one. For the same reason a sender withholds them only after the drop.

A log would gain a chunk per line, so from the eighth chunk on a small inline suffix is merged into the last chunk, up to 16 KiB.
Each site concatenates the bytes itself. The superseded version is not retained, since that would keep 8 KiB per line on average,
and it is a prefix of the new one.

## Apply rate

`BenchmarkCommit`, batches of 60, one policy rule, on 32 virtual cores with a load average above 40 from other work. The two builds ran
side by side, three times, with 48,000 files:

| Build | Commits/s at the owner | Imports/s |
| --- | --- | --- |
| Eight point reads per commit | 10,826; 10,270; 10,464 | 35,919; 35,450; 34,691 |
| Leases cached, and their high-water marks prove three keys absent: three reads | 14,371; 15,078; 15,353 | 42,084; 42,530; 42,165 |

With 3 million files the second build gave 11,228 and 27,524. **The target of 50,000 is missed.** The estimate had been 15 to 20 µs
per commit, with 2 µs per point read. A read costs 4 to 19 µs here, much of it in the skiplist of a 64 MB memtable. Of the 66 µs that
remain, the three reads take 30, Pebble's commit of nine keys about 8 and protobuf encoding about 7.

The dearest read, at 19 µs, checks that a new chunk ID is not already in the index. Without it one faulty client could name another
file's chunk and later release it, so it stays. Import makes no read at all and is still below 50,000, so reaching that rate would also
need the vector, lease and parent keys to be written once per batch. The rate is 17 times the peak, and we stopped there.

The optimization briefly corrupted stored locks: writing the lease reused the encode buffer that still held the lock's value. The lock
tests and the convergence test caught it. That function now takes a message instead of bytes.

Later, `0908bb6` gave Pebble only the last write of each key in a command, in key order. Side by side on a busy machine, with
60,000 files, imports rose from 32,189 and 28,866 a second to 36,673 and 32,927. Commits, one to a command, did not change.
