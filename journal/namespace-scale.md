# A namespace of 300 million files

Commits apply at 11,000 a second, so committing 300 million files would take 7.6 hours. `shotfs bench namespace` (29b2337,
e4f15b2) writes Pebble tables instead.

## The loader

Tables need their keys in order, and the chunk index is keyed by random IDs. An external sort needs as much space again, so the
tree is a pure function that can be enumerated in the order of each table. A chunk ID is random within its file's slice of the ID
space, and multiplication modulo the file count assigns the slices, so the inverse factor lists the chunks in order.
`TestLoadedStateEqualsCommittedState` commits 12,000 files at two sites, loads the same tree, checks the invariants of both and
compares their state hashes. Only the applied vector differs, since a load emits no records.

A file takes 114 bytes at every size from 10 to 300 million, not the 101 of [namespace-storage.md](namespace-storage.md). That
benchmark gave all frames of a shot consecutive inodes, whose names and parents compress against each other. A render node saves a
few frames and moves on, so here only five frames are neighbours. The names are also 5 bytes longer on average.

## Wrong guesses

- **Ingested tables go to the last level.** The store's one small table spanned their keys, so they entered level 0. Nine nodes
  then compacted their hard links into private copies: 34 GB became 104 GB of tmpfs, and the machine ran out of memory. The loader
  now empties the store, ingests, and writes the few earlier keys back. Run it on a file system with a size limit.
- **A new replica copies the state.** One "joined" 30 million files in 1.2 s. The log still began at index 1, so it replayed that
  and served a namespace without the tree. The loader now truncates the log, and the benchmark checks the joined node's size.

## Changes to the product

| Problem | Change | Effect |
| --- | --- | --- |
| Scans and listings made one point read per inode | One iterator per page, in inode order | `BenchmarkScanWith1000Rules`, both builds side by side: 166, 153 and 167 thousand files/s per reader before; 293, 283 and 284 after |
| The periodic survey used a quarter of the processors, for as long as the namespace is large | One reader | Not measured separately |
| A joining site started again after a change of its leader | Each page stores its position; the next leader continues from the source's snapshot | With 10 million files, killed at half after 78 s, the join ended after 194 s |
| One page of 1 MiB in Raft at a time, 8 MiB per round trip | 16 pages of 256 KiB, 16 MiB per round trip | Not measured separately |
| An unpinned prefetch larger than the cache reported success | A second pass asks whether each chunk is still cached | `TestPrefetchLargerThanTheCacheFails` |

## What remains

A site's join is limited by processors, not by the link. Every pair is decoded, sent as a message, written to the Raft log and the
memtable, and compacted: 6 MB/s of tables at a load average above 450 on 32 cores, and 11 MB/s on a saturated 8-core machine.
A replica, which copies table files, reached 68 MB/s on the former, a kill included. Sending files between sites would be as fast,
but a checkpoint also holds the source's local tables and the inline bytes that residency rules withhold, so it would have to be
rewritten first. That was not built.
