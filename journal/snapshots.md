# Snapshots

## The problem

Nobody could freeze a delivery. `shotfs cp` caught two files that change together at generations 6 and 19, and `restore --at` compares each
owner's wall clock, so its tree can have a manifest without its frames. A snapshot must be a causal cut across owners, cost nothing per file
to create, and keep exactly what it shows under any `keep_versions`.

## Defining the cut

These options were compared by reasoning; only the chosen one was built.

| Option | Why not |
| --- | --- |
| A time, with record times made a hybrid logical clock | One site with a fast clock moves every commit time, and with it retention. It still needs a round to all owners, and an expiry can overtake the news of the snapshot |
| A vector of positions, collected by a survey | Between a site's answer and its learning of the snapshot it can overwrite and expire a version, so a further round must come first |
| One epoch number for the cluster, raised as a Lamport clock | Two sites can choose the same number. A save in that epoch may then precede the call and be left out |
| One site that numbers all snapshots | Its outage stops snapshots everywhere |
| **The records that do not follow a marker causally** | Chosen |

This is the algorithm of Chandy and Lamport, on streams that already carry their dependencies. It has no race with expiry: a record that
precedes the marker is inside the cut, so it removes nothing that the cut shows, and one that follows the marker knows of the snapshot.
The price is that cuts of different sites are not nested, so an epoch is a vector. It has one small number per site, and is stored only while a snapshot exists.

## Keeping the content

| Option | Why not |
| --- | --- |
| Read the history log, and hold its expiry | The log is ordered by time and has no index by name, no times, most xattrs and no intermediate versions. It expires from its start, so a hold keeps all that is newer |
| Hold versions in the expiry queue | A version that expires behind a held one leaves a key until that one goes: 86,400 a day for a file that is saved each second. Every later user of expiry, such as a purge, would need the test too |
| A copy per snapshot | A change would cost a read for each of the hundreds of snapshots of a schedule |
| **One copy per ended state, with a range of epochs and extents of its own** | Chosen |

With extents of its own, a preserved state needs nothing from expiry, merged appends, live files, location changes or quotas: a chunk goes with
its last extent, as before. The first change to a file after a snapshot pays by copying its chunk list. A deleted inode that a snapshot shows
expires as usual, but stays as an empty inode at the end of the expiry queue, where placement looks for deleted files.

Whether a snapshot shows an inode is one walk up its present and preserved names, which narrows the range of epochs at each step. The owner
decides that when it plans the record, so importers pay nothing for it. A first pass reads only cached inodes, and ends the question for most changes outside a snapshot's tree.

## Wrong guesses, dropped during the design

- **The owner of a file can tell at once whether a new snapshot shows it.** Another site may have moved its directory into the tree, concurrently with the
  marker. So while a snapshot is pending every site preserves all that it changes, and releases the surplus afterward. `TestPendingSnapshotKeepsWhatAConcurrentMoveBringsIn` has the case.
- **If a site does not answer, check the owners of the present tree.** A directory above that site's may have been moved out since the marker. The check walks the snapshot's tree.
- **A directory can be preserved whole.** Its change time, link count and name are written by several sites concurrently, so the copies would differ. A snapshot shows none of them.
- **Removing a directory can keep its snapshots.** No path would lead to them, to read or to delete them. It fails with `ENOTEMPTY`, and schedules skip empty directories.

One guess was wrong in the code: a command that a mount ran for a directory in a snapshot was refused as read-only, because the check compared the descriptor's `st_ino` with the inode ID.

## Measurements

Every process shared three cores of a busy virtual machine, on tmpfs. `BenchmarkSnapshot` has six sites with one meta node each, and empty files. Times are in ms.

| Work | Runs |
| --- | --- |
| Create, ten files, at the owner | 447, 406, 399, 377, 380 |
| Create, a million files, at the owner | 410, 395, 403, 403, 398 |
| Create, ten files, at mum | 589, 577, 573, 567, 583 |
| Create, a million files, at mum | 586, 567, 574, 562, 568 |
| Create, 500,000 files, while mum is cut off and owns none | 7,043, 431, 419 |
| Refusal, a million files, while mum is cut off and owns a directory | 309, 344, 325 |

The 7 s were the time until a silent site counts as unreachable. The command now walks the tree after 0.7 s, and waits longer only for a site that owns a part of it.
With 10,000 files, three creations in the first seconds of a cut then took 852, 878 and 873 ms.
A file in a snapshot takes 2.3 ms to open and read, against 0.5 ms in the present tree: its lookup and its open each pass a barrier, and nothing is preloaded.

`BenchmarkRerender` gives the µs per renamed save, at the owner and one importer together, with a new snapshot before each re-render:

| Snapshot | New frame | Re-rendered frame |
| --- | --- | --- |
| None | 156, 165, 164 | 189, 191, 198 |
| Of another tree | 173, 178, 201 | 210, 217, 241 |
| Of the same tree | 173, 167, 194 | 288, 285, 334 |

At 667 frames a second, the 100 µs more of a re-render are 0.07 cores for two replicas. The first version also looked up each inode that a record creates.
Runs before that was removed were disturbed by other work (176 to 250 µs per new frame), so its gain alone is not known.

`bench deliver --duration 15s` on three sites ran alternately without a policy and with a snapshot of `/` every 5 s, which is 720 times an hourly schedule. No read was wrong.

| Frames a minute | Snapshots | Publish p50, ms | p99, ms | Meta cores |
| --- | --- | --- | --- | --- |
| 1,200 | No | 261, 253, 314 | 449, 444, 492 | 0.95, 0.95, 1.04 |
| 1,200 | Yes | 250, 282, 246 | 433, 481, 446 | 0.91, 1.03, 0.94 |
| 3,000 | No | 621, 702, 1,030 | 1,630, 1,700, 3,020 | 1.10, 1.10, 1.05 |
| 3,000 | Yes | 669, 1,390, 1,680 | 1,410, 4,370, 4,260 | 1.11, 1.05, 1.06 |

At 3,000 the three cores were saturated, and no run reached the offered rate. Two of the three runs with snapshots were worse there, and the runs without also worsened over
time, so these do not show how much of that is the snapshots'.

The same comparison then ran on an idle machine of 32 cores, with one binary, six sites, four mounts per site and 40,000 frames a minute offered:

| Snapshots | Host's CPU wait, s | Frames a minute | Publish p50, ms | p99, ms | Meta cores | CPU time of the run, s |
| --- | --- | --- | --- | --- | --- | --- |
| No | 139.4 | 22,546 | 521 | 2,260 | 7.24 | 814 |
| Yes | 4.3 | 37,168 | 337 | 602 | 9.14 | 573 |
| No | 8.2 | 33,605 | 335 | 654 | 9.00 | 610 |
| Yes | 1.8 | 38,843 | 337 | 635 | 9.03 | 561 |
| No | 1.5 | 38,849 | 332 | 578 | 9.04 | 552 |
| Yes | 7.5 | 36,029 | 341 | 626 | 9.17 | 583 |

The rate follows the host's CPU wait, not the snapshots. In the two quietest runs snapshots cost 1.6% of CPU time and 1.5% of p50. Their p99 differs by 10%,
which is less than the two undisturbed runs without snapshots differ, so 300 publishes a run cannot resolve 5% of it.

## Evidence

The model of a snapshot is a new site that imports exactly the records of the cut, so it shares no code with the preservation.

- `TestSnapshotsEqualTheirCutAndHoldExactlyItsChunks` mixes snapshots with the random operations of the convergence test, under clocks that go backward. After everything has expired,
  the chunk index must have exactly the chunks of the present tree and of the snapshots, and `du` must charge each once.
- `TestSnapshotSeeds` does the same comparison under the simulation's faults, and checks that every site shows one tree and that it has each acknowledged append.
  Seeds 100 to 399 passed with the 7 s wait. With the shorter one, the first 45 seeds created 931 snapshots, 150 of them without an answer from every site.
- `bench faults --snapshots` with 14 faults, among them a destroyed site, checked 402 lower bounds in 244 reads of snapshots, without a violation.

A second independent tester, a model, read, copied and restored snapshots of archived trees, also after a cut, a restore, a retirement and `site rebuild`, and created them in a sealed tree and during
four elections. It found no wrong answer. The history checker had excused ENOENT during any fault. Without that excuse, runs of 7 site faults and of 20 killed leaders and mounts had no violation in 1,123 reads of snapshots.
