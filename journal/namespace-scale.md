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
| An unpinned prefetch larger than the cache reported success | A second pass asks whether each chunk is still cached | `TestPrefetchLargerThanTheCacheFails` |

## A site's join

The first design sent raw pairs between the two leaders, 16 MiB per round trip. Each pair was decoded, written to the Raft log and
the memtable, and compacted. It reached 18 to 25 MB/s of tables on a quiet machine, and the source's leader read pages on the
goroutine that also replicates, so publish p99 rose to 0.7 to 1.2 s. Its snapshot ended with that leader's term.

| Option | Verdict |
| --- | --- |
| A larger window | Not built. Pairs are several times larger than tables, and processors were already the limit |
| Send a checkpoint's files, as to a replica | Not built. It needs no encoding, but the files hold the source's local tables and inline bytes that residency rules withhold. They differ between replicas, so losing the sending node restarts the copy. And the recipient's state would change outside its Raft log |
| Encode tables from a snapshot that every replica retains | Chosen (f7e0564) |

- **The snapshot is a Raft command.** It ends its batch, so every replica of the source retains the same state. A page is a key
  range, not a file, so any replica can continue, and a follower does the work. The source chooses the snapshot's ID: a request
  that two successive leaders execute gives two snapshots, and a restarted replica has only the second.
- **A page is ingested with an excise of its range.** A plain ingestion would stop above the small tables that span all keys, as the
  loader's did. With the excise it enters the last level, replays idempotently, and needs no range tombstone.
- **An excise also removes keys from open snapshots.** A slow read at a restored site could have taken a live chunk for garbage.
  So a read fails if an installation began during it.
- **An ingestion is durable before the batches that precede it.** The state is flushed when the installation begins, or a crash
  would replay earlier commands on the new keys.
- Pages are no longer relayed. A reachable site has at least one direct neighbour, which is preferred as the source.

Four mistakes showed only in measurements:

- **The streams fell into step.** A stream encoded a page and then sent it. The pacer serves streams in turn, so all 17 finished their
  pages together, and the link idled while they encoded: 55 to 115 MB/s, and 72 on average. Pages are now sent as they are encoded (80de0af).
  That explanation is an inference from steps of 120 MB in the link counter, and the change alone showed no gain: the next run averaged 46 MB/s.
- **gRPC's windows were the buffer.** On an overloaded recipient, 32 streams of 32 MiB filled, and a meta node reached 2 GiB. The window is now 4 MiB (e3c5523).
- **The Raft log cached one page of the four in flight.** The recipient's leader reread the others under the group's mutex, which was 34% of
  its profile. The cache now keeps 8 entries (06049a3), and those reads left the profile. One run each at 10 million files gave 46 and 53 MB/s, on a loaded machine.
- **A resumed copy read from the source's leader.** The new leader ranked the source's nodes before its first heartbeat had arrived. It now waits for one (06049a3).

Pages of 2 MiB were tried once, under more load, and did not lower the recipient's CPU per byte.

With real TCP (`test/realtcp`, patched to add a site at 250 ms), 32 connections filled the link within 3 s. The rate then fell to
60 to 65 MB/s, as with the stream emulator, and the run was stopped at 1.26 of 1.7 GB.

What remains is the recipient, at 10 to 25 ms of CPU per MB and node. Over half of that is system calls and `memmove`. These virtual machines are
probably slow to supply new memory, for the loader too filled tmpfs at only 140 to 155 MB/s on 32 cores. But a page is also written to the log's write-ahead
log, to a table of the log and to the state. Sending pages to the followers beside the log, and committing only their digests, would leave one
write. That was not built.

## The join at 300 million files

Two attempts were stopped: one at 16 GB on a loaded machine, and one at 26.5 GB when the machine ran short of memory. A leak was a wrong guess. The third
run, of c532444, kept the frames on a disk and accounted for the memory every 20 s. At the end of the copy:

| Use | Size |
| --- | --- |
| The tables of the nine sources, still shared through hard links, on tmpfs | 35.3 GB |
| The recipient's tables and log, on tmpfs | 35.1 GB |
| Copies and caches of the main job's frames, which had been on tmpfs too | 19.4 GB |
| Three leaders that scan for placement, and the sending node | 5.1 to 5.6 GiB each, reached within the first tenth of the copy |
| The recipient | 0.8 to 1.7 GiB throughout; 5.0 GiB soon after it served |
| The other five meta nodes | 1.0 to 1.2 GiB each and still growing, probably as random lookups filled their caches |
| Mounts, volumes and the emulator | 9.0 GiB |

The join took 344 s, a kill at half included. The link was full except around the kill, and for a minute from 22 GB on, when it carried 71 to 85 MB/s and
the sender used 4 cores. Listings, sizes and times along 36 random paths were then equal at the new site and the source. None of 6,600 publishes failed.
Placement logged unmet objectives throughout, because the tree's chunks have no bytes.

## Commits on a namespace that exceeds the cache

The target is ten times the peak on a billion files of four chunks, within 1.3 times an empty namespace. Such a file takes 308 to 315 bytes, so a billion take
310 GB and fit on no disk that we had. `bench namespace --files 30000000 --chunks 4 --phases commits --memory-limit 2GiB --evict --keep-versions 5s --round 15s --rate 3000`
has 9.5 GB behind a block cache of 512 MiB, the share that a cache of 16 GiB has of a billion files. It drops the tables' pages from the kernel's cache twice a second. Go clients
look up and commit 6,667 files a second in 500 random directories at a time. Half replace a loaded file.

The loader now writes the totals of directories. It had left them to the backfill, which takes half of the apply goroutine until it has read every inode.

**The problem.** Read-ahead predicts a name, an inode and the new chunks. A replacement also scans the old extents and reads their chunks, and an expiry scans
versions and extents. Those reads were on the apply goroutine, one after another.

| Option | Verdict |
| --- | --- |
| Skip the chunk index for an extent without a birth version | Rejected by reading: an append may name a current chunk again |
| More keys in the read-ahead | Not built. It makes point reads, which skip levels by their filters, while a scan reads a block of every level |
| Repeat the reads on 32 goroutines when a command is decoded, only to fill the block cache | Chosen. It is off below four times the cache |

Three sites of three voters shared 32 virtual cores and one disk. Each row is one run, and in each the machine was 77 to 86% busy or withheld, so the rate is the
machine's limit and the latencies are queues.

| Files | Prefetch | Commits/s | CPU per commit, nine nodes | The apply goroutine's share; the prefetcher's | Largest node |
| --- | --- | --- | --- | --- | --- |
| 1 million | No | 4,124 | 4.1 ms | 41% | 1,531 MiB |
| 1 million | Built in | 4,323 | 4.0 ms | 38%; none | 1,646 MiB |
| 30 million | No | 1,807 | 5.5 ms | 48% | 1,790 MiB |
| 30 million | Yes | 3,190 | 5.4 ms | 26%; 29% | 1,630 MiB |

The host withheld 22% of the CPU in the third run and 5% in the fourth, so their rates overstate the gain. The shares are from profiles of 3 s at one site. They show that
the apply goroutine's work per commit is back at that of the small namespace, about 160 µs. Memory stayed within the limit.

**The target is missed:** the large namespace costs 1.35 times the CPU, and gave 1.36 times less. The difference is the prefetcher's reads, of which the disk's
blocks and their decompression are a quarter; the rest repeats seeks that the apply goroutine makes again. Neither namespace reached 6,667 a second, for at 160 µs one goroutine
applies 6,000 such commits with their expiries. Handing the prefetched extents to the apply goroutine would lower both costs, and was not built.

A second machine of 32 cores ran rounds of 30 s with `--keep-versions 10s`, once each. Its "before" also lacks the [change to expiry](background-rates.md).

| Files | Commits/s before; after | CPU per commit, ms | Lateness of the last expiry, s |
| --- | --- | --- | --- |
| 1 million | 4,871; 3,429 | 3.8; 4.7 | 0.8; 0.5 |
| 50 million | 2,321; 2,469 | 6.1; 7.1 | 3.2; 0.4 |

So the large namespace is 1.4 to 2.1 times slower, and on a saturated machine the prefetcher gains only 6%: it needs spare cores, which no run had. The small run after the change was that machine's first, and
its data probably outgrew the cache, which then started the prefetcher. The threshold is now four times the cache; that was not measured.

Not measured: compactions into the last level, since a run writes too little, and a tree with data in every level. The loaded chunks have no bytes, so a
background audit keeps the volumes busy in every run.
