# Reconciling placement in bounded memory

A rule can match millions of files, a leader can crash at any moment, and an age condition makes every file a timer.
Memory must not grow with any of them, and a texture saved now must not wait behind an archive run.

## Where pending work lives

These options were compared by reasoning; only the last was built.

| Option | Problem |
| --- | --- |
| Scan everything periodically | 300 million files per pass; pre-sync would start minutes late |
| One scanner that blocks on full queues | It stops at the first low-priority backlog and never reaches the high-priority files behind it |
| A stored entry per pending file or timer | Two more Raft writes per frame at every site, and a timer for every file under an age rule |
| Checkpoint the oldest unfinished record | One damaged file holds the position until the stream is trimmed |
| Bounded queues of inodes, spilling to stored sets of directories | A directory is listed again to find its few misaligned files |

The last works like a write-intent bitmap. A stored task means only "look at this directory again", so it is idempotent,
a burst of 30,000 frames is one key, and backlog, timers, retries and crash recovery are one mechanism. Queues hold
inodes, not versions, which is all that skipping superseded versions takes.

## Other decisions

- **Superseded versions keep their copies.** Dropping them would double the records of every re-render to save space for
  a day. Only residency and repair apply to them.
- **Drops wait for all additions.** A drop raises the chunk's generation, which voids every report in flight.
- **A pin is a cache entry, not an instance.** The owner would drop an instance that no rule asks for, unless pins were
  global records, and then a farm could not start a job while the root's owner is unreachable.
- **Drops confirm existence and do not checksum.** Checksumming would read every frame twice more, and download it from
  the bucket. Scrubbing and `fsck` cover corruption.

## Wrong guesses

- A tree walk was assumed to reach every retained byte. It misses deleted files, whose directories may be gone, so an
  embargo would have left them at the excluded site. Residency, repair and audits also scan the expiry queue.
- The first run of the disk search found embargoed chunks in a mount's cache after the site had reported `enforced`. The
  mount had asked about them while the site's instance was still listed, and was told that they were needed. Cached
  copies now get their own verdict.
- Rule evaluation was expected to dominate a scan. The profile of `BenchmarkScanWith1000Rules` put 76% in reading inodes
  and under 10% in the rules, at 151,000 files/s on one core. So a walk reads an inode only if the name matches a changed
  rule, and reads pages in parallel on a quarter of the processors.
- A site then scanned only 183,000 files/s with eight readers, and we suspected decoding. But the readers were mostly idle:
  each step forked eight reads, waited for the slowest and visited the result alone. Readers now run ahead of the visit, and
  one page continues through small directories. `bench namespace --phases survey` at 40 million files went from 144,000
  (96d3b55) to 537,000 files/s (0f264df; the change is 742b2b9), one run each. Block reads are now 45% of a reader's time and decoding 17%.
  An ordered scan of the inode table would avoid most of those reads, but cannot skip subtrees, so it was not built.
- Every policy edit made every volume check all its copies, which takes hours at a studio's size. The policy now records
  the last revision that added a residency rule, and only that starts a sweep.

## Residency leaks

- `TestForbiddenChunksLeaveTheCache` failed once. A mount's read-ahead returns before the volume writes its cache, so an
  eviction could precede the write. Mounts had the same race. The disk cache now lists running loads, and a removal voids their writes.
- A canceled upload could already be stored at another site. It had no path and nobody discarded it, so it outlived a later
  embargo. The client now discards it everywhere, and reports a policy as purged only after its running discards.
