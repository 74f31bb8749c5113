# History by path

## The problem

Retention belonged to inodes, but users think in paths. A renderer that saves by temporary file and rename makes a new inode each
time, and the list of deleted entries showed only the last one of a name: after two bad renders `restore` swapped the bad ones for
ever. After `rm -rf v1; mkdir v1` the deleted files were under a directory inode that no path led to. Renames left no trace, so a
subtree certificate could also read the versions that a file had before it was moved into the subtree.

## What to store

These options were compared by reasoning; only the chosen one was built.

| Option | Writes per rename | Why not |
| --- | --- | --- |
| Replay the stream backward | 0 | Streams are trimmed at stability, not by `keep_versions`, and are not indexed by directory |
| Key history by absolute path | 2, or the whole subtree for a directory | A path depends on ancestors that other sites rename concurrently, so records would not commute |
| Key by directory and name, with an expiry key and an index by inode | 3 | One expiry effect per name crosses the WAN. Names expire out of order, so "absent" cannot be told from "expired" without a marker per name |
| **A log per inode, ordered by time** | 1 | Chosen |

The log holds the states that changes ended: removed entries and earlier permissions. It expires from its start, with one key in the
expiry queue, so a single time in the inode says exactly what is missing. `restore --at` reads only the part after TIME. The price is
that `versions` of one name scans the logs of its directories, in pages of 4,096.

An entry also stores when it was added and from which directory its inode came. That lets the server follow a name back through
renames to its path at any retained time, which is the subtree check: a state is visible if it was inside the subtree when it ended.
Hiding everything older than the latest move would have been simpler, but a rename within a show would then hide that show's versions.

## Cost

`BenchmarkCommit` and `BenchmarkRenamedSave`, 72,000 frames, with recording compiled out and in, alternately, three times each. The
machine had a load of about 85 on 32 cores, so rates vary by up to a factor of two; processor time of the whole run is steadier.

| Workload | History | Saves/s at the owner | Imports/s | Processor time, s | Disk bytes per file |
| --- | --- | --- | --- | --- | --- |
| Commit | Off | 18,920, 15,228, 16,761 | 55,113, 46,488, 49,419 | 6.9, 7.7, 7.7 | 101 |
| Commit | On | 14,467, 8,184, 18,203 | 44,029, 26,529, 53,377 | 7.3, 8.3, 7.6 | 110 |
| Commit and rename | Off | 10,219, 6,631, 11,707 | 27,971, 19,328, 32,415 | 12.7, 12.7, 12.6 | 253 |
| Commit and rename | On | 6,443, 6,445, 10,958 | 14,540, 14,549, 23,883 | 15.2, 14.7, 14.5 | 283 |

So a commit costs about 4% more processor time and a renamed save 17%, against a peak of 667 saves a second. A removal reads its
entry, which flushes an import's write buffer. The effect could carry that value instead; this was not measured.

`BenchmarkRestoreTree` restores 10,000 files in 40 directories in 4.5, 3.6 and 4.4 s at the owner, and in 18.4, 18.6 and 17.7 s from
100 ms away. It sends one mutation per file, 128 at a time, which alone needs 7.8 s at that distance. Batches would remove that bound.

## How to restore

Chunks belong to one inode, so a restore moves, undeletes or links the old inode, and `RevertEntry` does that and commits the old
content in one record: a reader never sees the inode's later, bad content under the restored name. Directories are restored by path,
which avoids ordering directory moves. A file that has left the restored path is copied, because after `mv v1 published` a restore
of `v1` must not empty `published`.

## Wrong guesses, dropped during the design

- **A new file needs no time in its entry, since its first version has one.** That would save the 9 bytes, but the first version of a
  live file is not retained, so the file's creation time would be unknown.
- **Remove every wrong name first, then undelete.** This needs no temporary names, but under `keep_versions: 0` a file would expire
  between the two steps.
- **A directory can follow its own rule.** With `**/*.exr` kept for a week, the deleted directory would expire after a day and make the
  frames unreachable. It now follows the longest rule that can match below it.
- **Refuse whenever permission history has expired.** A frame that was saved and made read-only ten days ago, and overwritten today,
  could then not be restored at the time that `versions` prints. A single file now gets the oldest permissions known.
- **History starts when the cluster version is raised.** A cut-off site goes on renaming without history. Each site therefore moves its
  start past every such record that it applies.

## Evidence

`TestHistory/Model` makes random changes through the mounts of two sites, keeps a copy of the tree after each, and restores random
paths to random earlier steps. It checks the result, the dry run, that nothing outside changes, and that a repetition changes nothing.
24 seeds pass; 4 run by default. `TestRandomOperationsConverge` covers commutativity, and `TestHistoryLevelsOffAndExpiresCompletely`
counts keys over four simulated days.
