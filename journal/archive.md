# A bucket that holds the only copy

Every chunk needed two locations, so `place_on: bucket` with `evict_origin` left a finished show on one site's disks.

## How a chunk says that one copy is enough

These options were compared by reasoning; only the last was built.

| Option | Problem |
| --- | --- |
| Count the bucket as two failure domains | Each set of confirmations that has only the bucket would pass, so a save could commit with one unverified upload |
| A stored flag in the chunk | A second source of truth for every effect that changes locations |
| **The stored locations are exactly the bucket** | None of the other changes can produce that set. Answers hide retired sites, so they carry a derived flag |

One request drops all other locations, retired ones too. The existing drop takes one location per turn and verifies the rest each time, which would download a frame twice.

Offline mode applies a deferred copy later at its own site than at the others, and relied on no drop coming in between. An archival could, and the sites
would then list different objects. The owner therefore skips a chunk that is in the backlog.

## Who decides that the bucket is multi-site

| Option | Problem |
| --- | --- |
| Each site's own configuration | An owner that has the key drops what a site without it keeps copying back |
| Recorded by `policy apply` | Removing the key would do nothing until somebody applied the policy again |
| Recall as soon as one site lacks the key | One outdated file at a new site would fill every disk |
| **Archive if all sites declare it, recall if none does** | In between, a site keeps a copy and `wait` says why |

An audit that finds a sole copy lost stops the archive at all sites in the same way: the likely cause is a lifecycle rule, which would take the next show too.

## Checksums without a download

`CopyObject` makes the service checksum the stored bytes, but a weekly copy of 4 PB is billed as a retrieval. Audits instead compare the CRC32C that the service keeps with one
that the upload wrote into the metadata. That finds a replaced object. It does not find bytes that decay under an unchanged checksum; the sample and `fsck` do.

## Small files overloaded the bucket

`BenchmarkArchive` ran six sites, the emulator and the S3 server on four cores of a busy machine, on tmpfs, with 20,000 files of 64 bytes. One run each.

| Requests of placement per volume | Result |
| --- | --- |
| No limit but the site's 2,048 files | 58 files archived after about 100 s. Requests timed out while they waited, and so did the probes: the bucket counted as unreachable |
| 96 uploads, 64 verifications and 48 checks | 283 after about 30 s, with the same timeouts. The guess that the 256 connections were the only queue was wrong: 18 volumes also queued over 6 s at the server |
| **The same as upper limits, lowered by each request over 1 s** | 3,840 after about 30 s, with no timeout; all after 104 s |

## Where the time goes

| Work | Measured | Limit | In the way |
| --- | --- | --- | --- |
| Archiving 100 frames of 13 MB | 18.5 s | 11.3 s at the paced rate of 1 Gbit/s | Not measured apart. A frame is verified only after its upload is recorded, in eight serial requests per chunk |
| Recalling them | 13.0 s | 11.3 s | |
| Archiving 20,000 files of 64 bytes | 192 files/s | 5,120 location changes a second | The four cores were 95% busy, a quarter of that in the S3 server. A file takes four requests |
| Recalling them | 1,156 files/s | The same | Not measured. A file takes one request |

## A million files

The same benchmark on an idle 32-vCPU AMD EPYC VM, on tmpfs, one run each. With `-owners 3`, three sites each write and archive a third of the show.

| Files of 64 bytes | 100,000, one owner | 1,000,000, three owners |
| --- | --- | --- |
| `policy plan` | 0.23 s | 2.0 s |
| Archive | 84 s, 1,189 files/s | 428 s, 2,334 files/s |
| `du`; the first read of one file | 0.06; 0.10 s | 0.07; 0.10 s |
| Recall to one site | 20 s, 4,971 files/s | 498,000 files in 105 s, 4,750 files/s; stopped by the run's timeout |

The larger archival kept the machine 85% busy for its first four minutes: the S3 server used 11 to 12 cores, volumes and meta nodes 6 each, and the emulator 2. Its rate rose from 1,200 to 3,800 files a second.
The last 40,000 files took 38 s, while the S3 server still used 16 cores and the volumes and meta nodes under 4. What it did then was not traced.
With one owner the machine was over half idle, and the limit was not traced either. Both recalls ran within a tenth of the ceiling of 5,120 location changes a second from one site to one owner, although the larger had three owners.

## The cost to the main job

Snapshots, quotas and the archive together should cost the main job under 5%. **That is met without an archival in progress, and missed during one.**

    FRAME_COUNT=150 test/pipeline/features-benchmark.sh bin/shotfs internal/devcluster/topology/three-sites.yaml on --duration 25s --rate 20000 --publish-rate 40

"On" has a quota on the root, a snapshot of it every 10 s, and the archival of 150 frames of 13 MB from the busiest site, which needs its link to the bucket for 17 s or more. "Off" is the same binary without them, and so still keeps the totals.
The two clusters ran at the same time, each on 16 cores of a 32-vCPU VM, and exchanged their cores between runs. Each VM's first pair was slow on both sides, and is omitted. A run has 1,000 publishes, and no read was wrong.

| On | Publish p50, ms: on | Off | p99: on | Off | Cores of meta nodes, mounts and volumes: on; off |
| --- | --- | --- | --- | --- | --- |
| All three | 393, 367, 486, 406, 402 | 346, 336, 414, 364, 360 | 1,210, 1,260, 3,840, 1,430, 1,980 | 670, 969, 943, 1,090, 802 | 12.5; 12.4 |
| The quota and snapshots | 354, 340, 338, 344 | 349, 334, 321, 337 | 839, 750, 696, 708 | 802, 684, 673, 770 | 12.6; 12.5 |
| The quota and the archival | 376, 354, 380, 373 | 342, 323, 344, 332 | 1,830, 947, 1,560, 1,990 | 737, 740, 650, 665 | 12.5; 12.5 |

The quota and snapshots add 3% to the mean p50 and 2% to the mean p99. The archival adds 11%, and more than doubles p99. Close p99 rose from about 300 to 355 ms with it.

**The added time is at the mounts, and not between the sites.** In the last row the mean publish took 72 ms longer: 35 in `create`, 15 in `rename`, 17 at the reader, and 4 in replication, Raft and the WAN together.
The archival took 0.4 cores in the volumes and 0.5 in the S3 server and the emulator, and the meta nodes and mounts then got 0.4 less. The cluster already used over 13 of its 16 cores, without the load's own.
So we infer a wait for processors that separate machines would not share. That was not tested.

Nine earlier runs of six sites at 40,000 frames a minute, in turn on 32 cores, compared nothing: the host withheld 130 to 480 CPU seconds from eight of them. The undisturbed one had all three on, and reached 38,017 frames a minute with a publish p50 of 332 ms and a p99 of 568.
That is within the range of [runs without them](quotas.md#cost).

## Fault runs

`bench faults --archive --quota --snapshots` ran on six sites, with one mount each and `--load 0.1`. Each run ended with a clean `fsck`.

| Faults | Result |
| --- | --- |
| 24, with a cut site and a killed bucket | No violation; 14 files only in the bucket |
| 90, with a destroyed, a restored and an offline site, and a killed and a cut bucket | No lost data or wrong read; 27 files only in the bucket. One `snapshot create` failed while an owner elected a leader |

By reading, that owner can report the timeout of the first, short survey just before the caller reaches it, and only a timeout at the caller started the second.
Now any reachable site that has not answered does. The same schedule then ran once without a violation.
`TestSnapshotSurveyIsRepeatedIfASiteReportsTheTimeoutFirst` shows that order of events in the simulation.

## An independent test

A model that wrote none of this ran each case once, on two or three sites unless it needs one.

| Case | Result |
| --- | --- |
| An emptied bucket, then elections | [The archive resumed](bugs/election_resumes_archive_after_loss.md); fixed. After `quota purge` it now resumes in 7 s |
| Another cluster's stamps appear in the bucket | [Files were archived there](bugs/running_volume_archives_in_foreign_bucket.md); fixed |
| An emptied bucket that no audit has seen | The next files were uploaded again and archived. Nothing notices the loss before `fsck` or the periodic audit |
| The key and the rule withdrawn, then the bucket excluded, with room for a third of the files | `wait` named the full volumes. The rest stayed in the bucket and were readable |
| Descriptors opened before the archival, also of deleted files and in a snapshot; truncation, overwrite, append, links, `cp`, `restore`, a seal, later residency rules | No wrong byte |
| Three kills of the bucket during the archival with a site cut off; then a restored site, and the owner's retirement | No wrong byte. 12 of 40 inline files were not archived after 25 s of the cut, and `wait` gave no cause |
| `site rebuild`; a rolling upgrade from 846fced with both keys set before its end, under that release's mounts | No wrong byte |
| An append just after the bucket was killed | The close failed with EIO after 31.2 and 32.8 s in two runs, which exceeds `save_timeout`. The cause was not traced |
