# Placement groups

A hash of each chunk's ID fixed the volume of each of its fragments. A slow volume got a full share, a fragment that went elsewhere was found only by
asking every volume, and nothing could list what a volume should hold. [byte-path.md](byte-path.md) has the measurements of the saves that use groups.

## The group is in the ID

| Option | For | Against |
| --- | --- | --- |
| List the holders in the namespace | Free choice of volumes | 10 names per chunk and site in every replica, and a commit for each repair |
| Group in the first bytes of the ID | A store's index is ordered by group | The namespace's chunk index loses its order by time |
| **Group in the first 16 random bits** | No new field, and old IDs have a group too | A store needs another key order before it can list a group |
| The same, with a mark on new IDs, and old chunks left in place | No migration | Repair by group would never cover the 4 PB that exist |

The writer takes the best of up to eight random IDs, so an ID stays as hard to guess as before. A clone copies its source's group, which leaves 80 bits.

**65,536 groups, not 4,096.** With 110 volumes and stripes of ten, 4,096 groups give a volume 372 with a standard deviation of 5%, so the fullest
would have about 13% more than the mean. 65,536 give 1.3% and 3%. These are computed. Holders are computed for each chunk and not cached, since
that takes microseconds.

## Choosing the group is not enough

With 3 of 20 volumes slow, 10.5% of the groups have no slow holder at 8+2, and the best of eight draws has none in 59% of the cases. But the writer
knows neither the second site nor later ones, where 89% of the stripes would still meet a slow holder. So a group also has **spares**: six other machines, and a
second volume of each holder's machine, because a site of ten machines with eleven disks each has only one other machine. Spares depend only on the
configuration, so a reader guesses them without knowing the writer's view. It tries three, then reconstructs, and then searches the site as before.

A fragment on a spare is surplus, and the existing rebalancing moves it to its holder. That keeps one invariant and evens the fill, and costs a second
transfer of each such fragment. Leaving it there would make every later read of it miss first.

**Cells were rejected on paper.** Disjoint sets of about 16 volumes would bound each volume's peers. But adding one volume must at some point split a cell, which moves half of
its fragments, and a site of ten machines cannot form a cell with spares.

## Migration

A stored copy does not say how it was placed, and giving it a mark would change the keys of whole copies, clones and batches.

- **Plain rebalancing would have worked, badly.** It is not rate-limited, a repair would wait behind all of it, and no old fragment is deleted until all ten
  holders have sent theirs, which could double the stored bytes.
- So the conversion pass migrates, at its 32 MiB/s. The first holder to reach a chunk has the whole new stripe written, and the others only delete. Rebalancing
  treats a chunk as unmigrated if its former holders have more of its copies than its present ones, and then repairs and drains it on those.
- **The first rule was wrong.** It repaired a chunk that had lost a copy into its group, to make progress. An independent tester, a model, showed that one lost volume of seven thereby migrated
  nearly every stripe at once and kept both sets (360 copies became 510), that a drain waited for the migration, and that a full and a lost volume together filled the site.
- Records that clones share are not migrated, because each name would get its own bytes. Each later clone of one was then stored again (80 MiB became 218 after three
  copies), so a clone now first copies its source to the source's group.
- A cluster that was created at version 5 computes no former holders.
- **Found by an independent tester, a model:** with two full volumes of seven, five of six new fragments were written and no old one could be deleted. Stored bytes rose from 600 to 845 MiB, and
  saves failed with ENOSPC. A chunk with a full target now waits.

**Cost.** Nearly every fragment moves once. A chunk's primary changes with the version, so a site's cache of fetched chunks is found only when no location
answers, and is otherwise fetched again.
