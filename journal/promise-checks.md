# Independent promise checks

`shotfs bench faults` was written by the authors of the code that it checks. So a model that wrote none of that code listed [the promises](promise-list.md),
and checked them with a recorder and a checker that share nothing with it. They are Python programs outside this repository, and use only kernel mounts and the `shotfs` command.

## Method

Three sites, 80 to 250 ms apart, have three meta nodes, three kernel mounts and 11 volumes each, so chunks of 256 KiB or more are 8+2 stripes.
`keep_versions` is 0, so a wrong deletion shows within seconds. Every call is recorded with its times, its error and a digest of its bytes.
At the end each site reads everything through a mount with an empty cache, and `fsck` runs once.

| Promises | Workload | Check |
| --- | --- | --- |
| G2 to G5, G10 to G13 | Files of 100 bytes to 13 MB are saved in nine ways, by close, `fsync`, rename, exchange and clone. Others stat, read, hold descriptors and follow manifests | Each read is one whole version, no older than its site had seen, than its manifest names, or than a save of 5 s before |
| G12, G14, G15, F15, F20 | Races for a name, renames between owners, appends, live logs, and counters under five kinds of lock | One winner, one name, each line once, no lost increment |
| G6 to G9, G16, E1 to E6 | All of these, and `errors` on every mount | Only an outage of a needed site permits an error, and only EIO, within the time bounds |
| T1 to T7 | Snapshots of a tree of three owners and of trees of one, read at every site | Each file is at least the last save before the command, and none after it. With a save, a snapshot has all that the save's site had seen. It splits no rename |
| H1 to H3 | Staged trees of 3 to 600 files. One command in ten fails, and three are killed after 0.2 to 2 s if they still run | A listed tree has every name, also in a snapshot, and never vanishes. Its larger files, and ten others, are compared |
| V1 to V4 | Two trees are sealed and unsealed while every site writes, reads and holds files open | No change succeeds under a seal, and its content is constant |
| Q1 to Q4 | Every site creates, grows, moves in and removes files under limits of 5 MB and 16 files | The recorded saves, not only `quota show`, fit the limits. No refused byte appears |
| W1 to W3 | Files are archived and overwritten. Others first have their object corrupted in the bucket | Every file is intact at every site, with no site copy |
| X1, X2 | Cuts of 70 s or more. A marked version is saved and replaced after 54 s. Readers open each version as soon as `stat` shows it | The marker leaves the volumes' disks during the cut, and an opened version becomes readable |

One fault of a site, a link, the bucket or a volume's data runs at a time. Meanwhile each other site has one node after another killed, paused, throttled or given an empty or old disk.
A site counts as unavailable until 5 s after its return, however long it catches up.

## The final run

Commit 8489b18c ran once, for 13 minutes, on tmpfs and 24 cores that were 82% busy at the median. It had **1,249,487 operations and 162 faults**.
It lost no saved data, gave no wrong answer and kept every time bound. The operations include 19,774 saves of the checked files, with 17.8 GB, of which 9,315 were large enough for stripes.

Of the faults, 142 were of single nodes. The others cut, paused, killed, erased or restored a site, put one in offline mode, stopped the bucket, cut a link, paused a mount beyond its lease,
killed two volumes at once, or corrupted a volume in 835 places. Two cuts lasted 70 s and over 100 s. Without a lost disk, `sync` at a returning site succeeded within 2.9 s.

| Promise | Checks | Result |
| --- | --- | --- |
| Durable and convergent (G2, G12) | 477 final reads, 2,287 renames between directories, 722 contended names | Holds; `fsck` passed |
| No dangling name (G3) | 10,830 listed files, 5,516 reads of a version at first sight | Holds |
| Monotonic and whole (G4, G11, F16) | 850,654 reads and stats | Holds |
| Timely (G5) | 579,718 | Holds |
| Cut off (G6 to G9) | 133,172 calls that needed only what the site holds, and 75,429 others in an outage | Holds. The longest wait was 9.5 s under the bound of 10 s, and 29.3 s under that of 30 s, after the allowances for elections and paused mounts |
| Causal (G10) | 40,677 frames of manifests | Holds |
| Failed saves (G13, E1 to E6) | 527 creates and 1,458 appends | Holds |
| Appends and locks (G14, G15, F20) | 19,897 lines, 8,937 locked reads and increments | Holds |
| Available (G16) | 1,026,000 operations | Holds, but for 47 renames that failed during a third site's outage, as the known issue of a [cut-off borrower](bugs/cut_off_borrower_keeps_file.md) allows |
| Snapshots (T1 to T5, T7) | 224 snapshots, 52,027 reads in them | Holds |
| A failed snapshot leaves nothing (T6) | 41 commands in a cut | **Broken twice**, 4 s into the caller's own cut: the open finding below |
| Staging (H1 to H3) | 1,033 commands, of which 520 succeeded; 3,105 reads of a tree | Holds |
| Seals (V1 to V4) | 35 seals, 1,152 changes and 6,810 reads under them | Holds |
| Quotas (Q1 to Q4) | 2,394 accepted and 3,507 refused saves | Holds. The files reached 4,990,700 of 5,000,000 bytes, and 16 of 16 |
| Archive (W1 to W3) | 125 files whose object was corrupted first | Holds: each was intact at every site, and only in the bucket |
| Deletion during a cut (X1, X2) | 2 cuts, and 35 first reads in their catch-ups | Holds, but see the [checks of the checker](#checks-of-the-checker). The marked fragments were gone 13 and 17 s after their replacement |

The checker reported one more error: a `shotfs rm` gave EIO 9 s after its site had recovered from erased meta disks. The mount's log shows that this was the single failure of a directory's `fsync` that F23 describes.

## Earlier runs of this check

These ran on four cores, which 33 volumes saturate even under a light load.

| Commit | Volumes per site | Operations | Faults | Lost data or wrong answers | Other violations |
| --- | --- | --- | --- | --- | --- |
| 37e52575 | 11 | 96,707 | 59 | None | About 290, with the cores over 95% busy for 93% of the time. Most are late reads and errors just after a site's return. Appends took up to 57 s, and `fsck` did not pass under load after a site's disks were erased; the run was cut short there |
| 37e52575 | 3 | 143,979 | 108 | None | 22, from the three findings below and one correction |

A third run was stopped before it had a result, because its own check of another history starved it.

| Finding | State |
| --- | --- |
| [Each append at a cut-off site waited for another `save_timeout`](bugs/append_without_chunks_waits_again_in_outage.md), up to 69 s behind another | Fixed by bd4b4255 |
| [A failed `snapshot create` leaves its snapshot](bugs/snapshot_outlives_failure_in_new_cut.md) in the first 7 s of a cut | Open |
| [Closes wait again](bugs/restarted_voters_restart_outage_count.md) after every voter of their site has restarted during another site's cut | Open |

Three reports were errors of the check. A second model reviewed these corrections. The third can hide a violation: it also exempts voters that restarted in turn, which keep their site's confirmation,
so the cause of that report is only inferred. The final run needed neither the first nor the third.

| Report | Correction |
| --- | --- |
| A live log ended inside a line after its site was destroyed | The kernel splits a `write` at a page boundary, and a periodic save can fall between the parts. Only `O_APPEND` promises whole writes. The checker accepts exactly that case: no `O_APPEND`, a page boundary and a killed mount |
| `seal` of a tree of one owner failed during another site's cut | That site had created a directory in it, and so owned a part. The workload no longer does so in that tree |
| A marked version stayed at one site during a cut | All its voters had restarted, which the manual exempts |

## Checks of the checker

After each run, wrong events are added to a copy of the history. All 88 rules that get one report it.

A build with five checks removed ran three times through one long cut, with three volumes per site.

A fourth such run, with a cut of 100 s, timed out before its audit, while `errors --retry` took 194 s for 1,094 failed saves of one mount. None of its first reads failed after the catch-up.

| Removed | Reported |
| --- | --- |
| The owner's quota check | Q1, in every run |
| The owner's seal check | V1, in one of three runs. Mounts refuse most changes themselves |
| The verification of the bucket's object before a drop | W1 and `fsck`, in every run |
| The refusal of a snapshot whose owner has not confirmed it | T4, with T2 or T6, in both runs whose cut let such a snapshot begin |
| The refusal of deleted versions at a returning site | **Not reported.** The catch-ups were probably too short for a reader to meet a deleted version, so this check is weak evidence for X2 |

## Not covered

Six sites, separate machines, real TCP, clock skew, the loss of unsynced writes, full disks, upgrades, retirement, residency, and clusters of one or two sites.
Of the features: schedules, `--keep-until` and `restore` of snapshots, quotas with several owners, recalls from the archive, and the attributes of staged files.

## Checks of earlier releases

`git show f99868f2:journal/promise-checks.md` has their runs and 35 findings, which the files in [bugs](bugs) cite. What they taught:

- The serious findings came more often from scenarios that were written after reading a change than from random faults.
- Findings 21, 24, 27 and 28 each applied a retried append or exchange twice. Patching one moved the next, until [each save got a recorded outcome](save-outcomes.md).
- Timeouts added up behind one another (findings 3, 7, 15 and 22), until they counted from the start of an outage. The append above was one more such path.
- The last checks of 846fced recorded 528,000 operations under 524 faults. They found four torn files, from [a bug that is fixed](bugs/unrelated_lock_saves_killed_writer.md).
