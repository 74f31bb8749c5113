# Rebalancing visits what differs

Every restart of a volume started a pass over every copy of every volume of its site, with a lookup on each other holder. A pass that finds nothing
is limited to 16,384 copies a second, so at the studio's 33 million per volume `status --check` failed for 34 minutes, and a real repair waited behind it.

## The index

| Option | For | Against |
| --- | --- | --- |
| Reorder the keys by group | No second key | Reads need both orders during the migration. Sweeps and deletions lose the order by time that they share with the namespace |
| **A second key for each copy, by group and fragment** | No read or deletion depends on it, so a bug in it loses nothing. The migration only adds keys | It about doubles the index, and its insertions are random |

A digest is the count and the sum of hashes of one **set**, a group's copies of one fragment. It covers the ID, the content and the part of the stamp that
`Covers` compares, and not the fragment, so all holders of a balanced group have the same. It changes in the batch that changes the copy, and replay repeats it.
The migration runs in the committer, 256 copies at a time with its cursor in the same batch. A change below the cursor updates the new keys, and one above does not.
It takes half of the committer's time, and pauses at six sublevels of L0, because Pebble stops all writes at twelve.

## A digest per group is not enough

That was the plan. But a volume has 5,957 groups and stores 436 fragments a second at the peak, so an outage of one minute touches 99% of them, and the pass is a full scan again.

| Option | Result |
| --- | --- |
| Stored digests by group and hour | Two years give more digests than copies |
| A log of missed writes on each sender | It misses an older disk, and needs a bound and a fallback |
| **Subtract the latest chunks from the stored digest** | IDs start with the time, so that reads only the end of a set. Holders compare what is older than 2 and 20 minutes, 4 hours, 2 and 30 days |

Clocks affect only the cost: both sides get the same bound. The copies that remain go through the unchanged code that plans, sends and deletes.
A holder skips a set that an earlier holder has too, so one volume visits it and not nine. A pass ends when the site changes, since the next skips what it has done.

## Measurements

`BenchmarkRestart`: two volumes in one process, with real sockets and stores, whole copies of one byte in 5,957 groups, and 26,000 missed copies.

| Copies per volume | Migration | Pass in a balanced site | From the start to the complete refill |
| --- | --- | --- | --- |
| 500,000, on a disk, three shared cores | 13.5 s | 0.06 s | 29 s |
| 33 million, on tmpfs, three busy cores | 18.5 minutes | 0.14 s | 35 s, the mean of two |

For the second row only the index entries of the old copies were loaded, without their records, which no pass reads. The 34 minutes of a full pass are computed from its limit.

The refill is bound by its one sender: eight moves at a time, and 8 ms between small commits. Real fragments are 13 GB, a minute or more on a hard disk.

**Cost.** Storing a small copy takes 45 µs of CPU instead of 21 (`BenchmarkPutSmallCopies`, one run of 205,000), compactions included. That is 1% of a core at the peak, but the bulk load
of `bench churn` took 84 s instead of 20 on busy cores. A third of the increase reads digests, which a cache in the committer would save. It was not built.

## Not changed

- Chunks from before placement groups are in sets of other volumes, so each pass visits them until they have migrated.
- A fragment on a spare makes its set differ until it moves. [repair-and-saves.md](repair-and-saves.md) has when that is.
