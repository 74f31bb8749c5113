# Deletion at the peak rate

At the peak a site releases 2,667 chunks a second. Each of 110 consumers read the whole queue on the leader, each volume looked up every ID in the goroutine that commits saves,
and the bucket got one request per object.

## Deletions go to the volumes that report their group

A released chunk must also leave the caches, and any volume can cache a hot chunk. No sweep can remove it later, because a cached chunk that the namespace does not know may belong to a commit that has not arrived.
Fragments are also on spares and on the holders of earlier configurations. A miss would leave bytes that a later residency rule cannot find, and [that rule relies on the queue](unchecked-copies.md).

| Option | Result |
| --- | --- |
| The group's holders, by the leader's view | It misses caches, spares and former holders |
| Every volume | The first choice. Each receives 2,667 IDs a second, 6 MB/s from the leader, and seeks each in its index. Unless they are of one age, that is a random read for each |
| **The groups that the volume reports** | It counts its stored, cached and loading chunks by group. Each answer says whether the leader's bitmap of 8 KiB is still right, or has the new one. A second call then covers the groups that are new |

The bitmap is taken after the deletions were queued, so this reaches every copy that the broadcast did. A volume that was down has its own cursor, and one of an earlier release reports nothing and gets all.
Of 110 volumes, each holds 9% of the groups, so it receives an eleventh (computed). At ten volumes it saves only for small chunks, and a cache full of hot chunks brings back the broadcast.

## Costs of a deletion

| Change | Before | After |
| --- | --- | --- |
| The consumers share the last 65,536 entries of the queue | 110 reads of each entry | One, unless a consumer is further behind |
| A volume looks up the IDs on the caller's goroutine. Save p99 in `BenchmarkSavesDuringDeletions`, with deletions | 7.6, 7.7, 7.5 ms | 8.8, 9.0, 7.2 ms |
| The same without deletions | 3.0, 2.5, 2.2 ms | 6.2, 2.3, 2.3 ms |
| Multi-object delete. Objects a second in `BenchmarkDeleteObjects` | 625, 626, 627 | 2,512, 2,531, 2,543 |

These are three alternating runs on an idle 32-core machine.

**The lookups were not the cost.** We expected the second change to lower the saves' latency, and it did not. The 5 ms that deletions add remain. We take them for the sync of the
index and the holes, which every holder needs. They are small beside a close's two round trips. A volume without any of a batch's chunks now commits nothing.
Syncing the index outside the committer was rejected: after a crash, replay would take a new copy of a deleted key for a replacement, and stop before acknowledged records.

**The bucket** in that benchmark is a local server that takes 100 ms per request and 2 ms per key, which is a guess. The six sites share the peak's objects. The library drops some
errors of single keys, so a key counts as deleted only if the response lists it, and the others go one by one. A versioned bucket still needs a listing for each key.
A page of 4,096 deletions in batches of 250 took a third round for its last 95 keys. Batches of 256 give 3,029 objects a second (one run, on busy cores).

A service that answered the multi-object delete with HTTP 500 stopped all deletion, and its failures opened the breaker of single deletions too. It now has its own breaker, and single deletions follow any answer but throttling.

## Closes during steady deletion

Three sites of six volumes and twelve mounts ran the [soak's](soak.md) frames at 4,300 a minute, a tenth of them stripes, on four cores. Each run measured 15 s with `keep_versions: 1d`, and then 15 s with 0.

| Load | Close p99 of 1,090, ms |
| --- | --- |
| Nothing is deleted | 412, 354, 425 |
| Each save releases a frame | 432, 441, 443 |

That is 5%, 25% and 4% more. The target of 10% is met by the medians, at a ninth of the peak rate.

A tester, a model, ran `fsck` 47 times while volumes of a site of seven were drained and returned, and it reported no problem. After those moves and other faults, deletions freed all that no version retained.
