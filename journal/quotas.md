# Quotas and totals

One user overwrote a file of 20 MiB until its retained versions filled the site, and another show got ENOSPC. Nothing limited a tree, and
`shotfs du` scanned: 41 s for a million files. A limit needs a tree's usage at every commit, so the totals came first.

## Where the totals live

| Option | Verdict |
| --- | --- |
| In records, written by each directory's owner | No. Every save would change the root, which one site owns |
| A periodic scan | No. It is hours old at a billion files |
| Deltas that a background task propagates | No. A planner's answer would depend on that task, so one site could overshoot, and replicas would need the task's progress in the log |
| Derived by every site from the inodes | Chosen |

The totals are a function of the stored inodes alone, so the order of concurrent records cannot matter. A command subtracts a file's charge when it
first touches the inode, and adds it when it stores the inode. The sums go up a chain of cached directories at once, because a planner must not see
where a batch ends. Only the writes wait for `FinishBatch`. A directory's move transfers one vector.

Three cases nearly broke that:

- **An import has many records, and so many moves.** Applying their net moves one by one can form a cycle that no state had. All moved trees are detached first, then attached.
- **A deleted directory can expire before a file that was deleted from it.** A stored pointer to its parent would keep the charge in the tree, but a site
  whose backfill runs after that expiry could not know the pointer. So such a file is charged to the root, and a purge keeps a directory until it is empty.
- **A file's charge needs its extents.** Reading them at each change is linear in the versions of exactly the file that caused the incident. So the inode has a summary by location set,
  unless it has only its embedded extent. The first rule stored it when a record of format 5 added a version. A snapshot can add extents without a version, and a replica with the inode
  cached would then have stored other bytes than one without. Now any record of format 5 that touches the inode stores it.

The backfill is a cursor over inode IDs: the totals count exactly the inodes at or below it, so concurrent changes need no special case. The cursor and the totals
are in the range that a state copy carries, so a new, restored or rebuilt site gets a consistent pair.

## Hard links

Charging every name makes a change linear in the names, and counts a file twice at the root. Counting it once per tree needs the common ancestors of its names, which any directory move changes.
So a quota charges the newest name. But `du` has always counted such a file in each tree that has a name, and must still. Each name therefore adds a hash of the inode to its
directory, and the charged directory subtracts it once per name. The sum over a tree is zero unless a file has names inside and outside, and only then does `du` scan.

## Enforcement

The owner checks the planned effects, not the request. That covered revert, exchange and staged trees with no code of their own. It refuses only growth, so removal needs no exception.

| Overshoot, 24 writers at six sites, limit 400 files | Runs |
| --- | --- |
| One owner | 400, 400, 400 |
| Six owners, at 56 to 70 files a second | 404, 404, 404 |
| Six owners in two groups that are cut off | 806 |

Shares of the room per site would bound the last row. They were not built: a cut-off site could then fill its share while the tree is nearly empty, and renders must go on during a cut.
In these runs nine refusals in ten came at the close, because 24 writers took the last room within one second. A writer that is alone gets it at the write.

Only an owner expires a version, so during a cut the other sites would charge a cut-off site's versions for ever. Their leaders sum the due entries of unreachable
owners into a local value, which the planner subtracts. It is dropped when the owner returns, so the charge can be too high while its expiries are imported.

A first purge went through one directory at a time, with a round trip to each owner: 39 s for 19,384 entries in 184 directories. It now has 32 in progress, which was not measured.
The backfill and the purge also recalled every delegation with each command, as any mutation does that `delegation/keys.go` does not list. That was found by reading.

## Cost

The target was 5% of the commit rate and of the catch-up. **One replica alone misses it.** These are three alternating runs of 100,000 records on 3 busy cores, before
and after fa06396, which also adds an author to each record and inode. They are in CPU µs per record, and then the median rate.

| Benchmark | Directories | Before | After | Records/s |
| --- | --- | --- | --- | --- |
| `BenchmarkApplyCommits` | The root | 60, 63, 69 | 69, 73, 81 | 33,600 to 30,200 |
| | 1,000 at depth 5 | 84, 86, 92 | 82, 94, 101 | 26,000 to 23,300 |
| `BenchmarkApplyImports` | The root | 31, 32, 35 | 35, 36, 37 | 82,300 to 71,900 |
| | 1,000 at depth 5 | 40, 40, 47 | 46, 47, 50 | 60,800 to 53,300 |

In a profile with 1,000 directories the totals take 2.5 µs of the apply goroutine's 23: 1.4 for the sums, 0.8 for encoding and buffering the directories, and 0.3 for the file's summary.
The guess was that many directories would be the costly case, since a batch then shares few writes. The root alone costs as much, which suggests that the author is
a large part. The two were not measured apart. A number per machine in place of its name would shrink that.
The rates of whole sites were not measured.

An import now computes a new file's charge [off the apply goroutine](catch-up.md#precomputed-creations). Passing the sums up one level at a time gained nothing.

The main job ran on 32 cores, with six sites, four mounts each and `bench deliver --duration 15s`. "Without" is the same binary with the totals and authors disabled by a patch.
"With" adds a quota on the root, and a snapshot of the job's tree every 5 s, which is 720 times an hourly schedule. No read was wrong.

| | Stolen CPU time, s | Frames a minute | Publish p50, ms | p99, ms | Cores: meta; all |
| --- | --- | --- | --- | --- | --- |
| Without | 16.9 | 28,513 | 389 | 776 | 7.4; 24.1 |
| With | 4.5 | 36,671 | 333 | 612 | 9.2; 23.2 |
| With | 13.5 | 35,925 | 336 | 617 | 9.0; 22.7 |
| Without | 4.4 | 38,879 | 320 | 571 | 8.8; 23.2 |
| Without | 2.7 | 38,892 | 320 | 560 | 8.8; 23.3 |
| With | 0.9 | 38,813 | 326 | 611 | 9.4; 23.6 |

Between the three runs that reached the rate, the cost is 1.5% of all CPU time, 7% of the meta nodes', 2% of p50 and 8% of p99. **So p99 misses the 5% at that schedule**, from 300 publishes a run.

`statfs` first passed a barrier at every call, to show a new quota at once. That slowed programs that call it for every file, even without quotas.
While no quota exists it now passes at most one in 5 ms.

## Checks

150 seeds of `TestQuotaSeeds` pass. One run of `bench faults --quota` with a cut, a restore and a destroyed site refused 835 saves, and found no violation.

## Load

The leader sees every change but no read, and volumes see bytes but no user. So clients count, and report with the lease renewals that they send anyway: at most 16 sources each,
and nothing while idle. The leader keeps only the latest report of each lease, and ranks them when asked.

## A fair share of a link

`BenchmarkLinkShare` moves eight frames of one show while 64 of another fill a link of 200 Mbit/s. An equal share takes 9.0 s. One run each, on four cores of a busy machine:

| Queues | Whole saves | Stripes | Reads | Pre-sync |
| --- | --- | --- | --- | --- |
| By class, then by arrival | 38.0 s | 36.7 s | 37.3 s | 38.1 s |
| Also by show: the pacer, every memory budget ahead of it, and placement's queue | 9.3 s | 10.9 s | 19.2 s | 12.4 s |
| And a second window in each pool of connections, split between the shows | | | 12.8 s | |

Before, the second show finished with the burst, also with its priority for light writers. Fair admission to a pool's window was not enough for reads: the burst's pieces
wait longest at the sender, so they came to hold nearly all of it. The other queues were changed together, so their gains were not measured apart.

The show travels in the chunk's ID. A field was the first plan, since an ID is the permission to read its chunk, but it needs a change to every request, both
stream formats and the stored chunk. The ID keeps 76 random bits: with the 170 chunks that share a time prefix at the peak, a guess succeeds once in 2^68 requests.
Eight of the 20 bits are a marker. Without it, each chunk of an earlier release would be a show of its own, and a burst of those would take the whole link.

An independent tester, a model, computed the risk of a repeated ID. Among 10 billion chunks, 170 to a time prefix and all of one show, it is 10^-11. Clones that keep one source's group have 60 random bits, which makes it 7 × 10^-7.
The group and the shard are outside the replaced bits, and only queues read the show.
