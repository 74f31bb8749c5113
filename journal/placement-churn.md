# A rule over 5 million files

The target is that applying, changing and withdrawing the rule raises publish p99 by at most 10%. **It is missed: 394 ms
becomes 582 ms.** All runs used three sites 80 to 120 ms apart. Each site had three meta nodes and three volumes on two
8-core virtual machines, and a seventh machine held the mounts. Files have 256 bytes and were really saved, 6,000 a second.
Each figure is from one run.

## Pacing location changes

| Pacing | Files | Files/s | Publish p99 |
| --- | --- | --- | --- |
| Fixed, up to 16,000/s (GOGC=100) | 200,000 | 8,500; 2,000; 7,800 in the three phases. The slow one is unexplained | 19.9, 0.9 and 10.4 s, through one mount per site |
| Adaptive: half the batches may meet 50 ms of queueing (29b2337, GOGC=300) | 5 million | 6,200 to apply, 8,500 to change | 27 and 44 s through one mount; 1.7 s through three |
| Adaptive: one in ten may meet 30 ms (3da274d, with the faster scan of e4f15b2) | The first 480,000 of 5 million | 3,800 | 6.7 s through one mount; 582 ms through three |

The receiving site's machines were 80 to 90% busy in the first two. A profile of its leader had no dominant cost: 29% in
point reads of inodes, 15% in compactions and 12% in applying records. Each small file also takes three calls between volumes
and the leader. Batching those calls is the next step. Backing off further would trade hours of alignment for the remaining 150 ms.

29b2337 has five more changes, whose gains were not measured separately. A location change skips the chunk index when
the inode has the chunk's only extent. Transfers under 4 KiB share bandwidth grants. A sweep, which every policy change starts,
is rate-limited. A stability command collects 256 entries instead of 1,024. `fsck` has 16 batches in flight instead of one.

## The timeouts

The full run ended during the withdrawal, after 26 publishes had exceeded 60 s. We expected a lagging stream, but the lag
was under 20 records. The same load then ran twice at once, through one mount per site and through three: p99 was 37.5 s and 1.7 s.
In the first, 151 threads were waiting for the kernel's directory locks, in `renameat`, `openat` and `statx`.

A rename holds its directory's lock until a second site has the record, and the workload publishes about five manifests a
second into one directory. Through one mount that is close to saturation with no rule change (p99 2.4 s), so any added delay
makes the queue grow without bound. The workload now defaults to four mounts per site. That avoids the limit and does not remove it.

## Correctness

The servers finished the withdrawal without the workload's overwrites and renames. On the way, a meta node and a volume
were killed six times, each site's leader among them, and once every server was killed for an upgrade. No wrong read was reported.
After each phase the independent scan found every file aligned, and it never saw a version in fewer than two failure domains.
The final check of the copies on the volumes ran only at 200,000 files, where it passed.

## Other findings

- A volume pads each record to 4 KiB, so these files took 41 GB per site instead of 2.6.
- The first version of the workload placed the files at the site that already had their second copy, so one phase moved nothing.
