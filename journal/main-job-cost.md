# The CPU cost of the main job

The [baseline](baseline.md) saturated a 32-vCPU machine, so its latencies were run queues. Profiles of meta nodes,
volumes and mounts were all flat. `perf` showed why: 30% of the samples were context switches and wakeups, 13% the Go
scheduler and 10% its monitor thread (these overlap). A barrier or a Raft append costs about a millisecond of CPU in
all on this virtual machine, whatever it carries. So the lever is the number of messages, not their size.

Runs are `bench deliver` for 10 s at 40,000 frames/min, six sites, on disk, on an otherwise idle machine, old and new
alternating. So short a run cannot reach 40,000: its last close counts in its duration.

| Commit | Mounts per site | Frames/min | Publish p99, ms | Cores: meta, mounts, volumes |
| --- | --- | --- | --- | --- |
| `cf6385a` | 8 | 29,530; 31,821; 32,791 | 1,080; 680; 604 | 9.2, 7.2, 7.4 |
| `09b2d80`: changes 1 to 3 | 8 | 36,103; 36,281; 36,010 | 526; 561; 523 | 8.6, 7.4, 6.4 |
| `bef0289`: change 4, and delegations | 12 | 27,006; 31,753; 36,379 | 4,250; 901; 999 | 8.4, 8.9, 5.9 |
| `1bc0c57`: change 5, and fewer renewals | 12 | 33,660; 33,683; 34,870 | 1,880; 2,230; 1,070 | 8.6, 8.9, 5.7 |
| The same with change 6 | 12 | 38,459; 38,954 | 561; 513 | 8.5, 5.8, 5.2 |
| `adcf09e`: change 7 | 12 | 38,882; 38,937; 38,706 | 554; 511; 522 | 8.0, 5.4, 5.1 |

## Changes

Percentages are the share of the profile that a change addresses. [Each was later measured alone](#each-change-alone).

1. **Read-ahead** reached 512 files after eight hits, so a 48-frame shot fetched 560. Past 64 files the window now
   never exceeds the number read, which makes that 112.
2. **Imports of frames** are 10 ms apart. Manifests, renames and anything that an operation waits for go at once, within
   100 batches/s. A site that mostly imports went from about 360 Raft entries/s to under 200.
3. **A heap ballast** of 48 MiB, and more sizes in gRPC's buffer pool, which cleared 1 MiB for each frame. Collection
   was 4% of the servers' time and clearing 5% of the volumes' and mounts'.
4. **Durable saves join those batches**, so the busiest site sends 100 to 200 segments a second to each peer instead of
   530. Changes 2 and 4 each add up to 10 ms to a frame's close.
5. **Fixed costs of a save**: concurrent small chunks share their syncs, gRPC handlers keep their stacks (5%), and create
   does not read /proc (4% of the mounts' time).
6. **The runtime's monitor thread** sleeps 20 µs at a time for as long as it keeps finding threads in system calls, and
   FUSE readers always are. A timer slack of 1 ms on that thread alone saved 3.7 cores, which ended the saturation. It
   needs CAP_SYS_NICE, so it does nothing for other users.
7. **Create made two barriers under the directory lock**: the lookup, and the parent's attributes, which the kernel
   drops after each create. The second is now answered from memory.

The benchmark changed too. Readers polled from the one-way delay on, about three times the offered lookups; they now
start at their floor. All writers shared one descriptor table, which a mount scans at each close; each now has its own.

## Each change alone

At `3346e8a`, with one change reverted at a time: three sites with 8 mounts each at 40,000 frames/min, on disk, on 16 cores of an
idle machine. One core is 1.5 ms per file. Cells have the second and third run; in the first, the machine's memory was untouched.

| Reverted | Meta cores | Volume cores | Mount cores | Gain, cores | Count without the change |
| --- | --- | --- | --- | --- | --- |
| Nothing | 3.76, 3.78 | 3.55, 3.53 | 3.66, 3.64 | | |
| 1, read-ahead | 3.61, 3.56 | 3.90, 3.90 | 4.00, 4.09 | 0.6 | Mounts cache 37 MB/s instead of 18 |
| 2, imports | 4.09, 4.12 | 3.56, 3.53 | 3.67, 3.66 | 0.35 | 3,600 applied entries a second instead of 3,150 |
| 3, ballast | 3.92, 3.84 | 3.88, 3.79 | 3.91, 3.75 | 0.6 | |
| 3, buffer pool | 3.94, 3.85 | 3.59, 3.54 | 3.61, 3.61 | None | |
| 4, saves | 4.31, 4.23 | 3.53, 3.50 | 3.72, 3.63 | 0.5 | |
| 5, shared syncs | 3.79, 3.78 | 3.89, 3.84 | 3.70, 3.68 | 0.35 | 48,500 switches a second in volumes instead of 42,700 |
| 5, stacks | 3.84, 3.89 | 3.63, 3.64 | 3.75, 3.75 | 0.2 | |
| 5, /proc | 3.80, 3.92 | 3.52, 3.58 | 3.69, 3.79 | 0.1, near the noise | |
| 7, one barrier | 3.95, 4.03 | 3.51, 3.51 | 3.75, 3.82 | 0.35 | 3,330 barriers a second instead of 2,890 |

The buffer pool changed nothing in the volumes and mounts, which alone handle frames, so `0d6fbde` removed it.

## Failures

- `GOMAXPROCS=2` saved 9% of the CPU time and no latency. With 1, for the benchmark too, publish p99 was 7 s.
- A slack of 1 ms on all threads cut meta's time from 7.5 to 6.6 cores, but latency rose (one run, on a busy machine).
- Renewing delegations only on busy mounts was meant to save barriers. But the kernel caches a directory's entry only
  under a delegation, so every path component then needed one: 55,000 barriers per run instead of 36,000.

## What remained

[Later work](message-cost.md) continues from here.

- With a pre-sync of two links, 10 s at `09b2d80` gave a publish p99 of 605 ms. With one link, twice the publishes and
  25 s at `adcf09e`, it was 5.7 s, and some closes took 18 s. [Later runs](presync-at-peak.md) traced such failures to the shared disk.
- On separate machines the p99 is 266 ms over the floor even at 5,000 frames/min, against 62 ms at 20,000 on the
  emulator. Real TCP (a lost packet, or a small congestion window on a quiet stream) is the first suspect.
- One shot of eleven took 8 s to deliver at 20,000 frames/min, where the median was 1 s. The cause is unknown.
- Tiny files reached 91,000/min with 16 mounts per site and 137,000 with 32 and changes 4 to 6. The 18 meta nodes then used 12
  cores, so 400,000 needs more than this machine. At `9aade9a` on tmpfs, one run reached 190,000 with 27 cores busy: 12 in
  meta nodes and 12 in mounts, but only 2 in the busiest process. That points to the machine's CPU rather than the leader.
  The generator's limit of 1,024 saves in flight and the directory lock were not varied.
- One mount per site saved 16,700 frames/min at `09b2d80`. Creates in one directory are serial, and 500 a second leaves
  2 ms for three FUSE requests and a barrier. Answering the lookup without a barrier would skip the permission check
  on an existing file, so that was not built.
- An idle six-site cluster used 2.3 cores before these changes, mostly waking for heartbeats. Only the replication tick
  was slowed; longer heartbeat intervals would lengthen failover.

## Half the cores

The target is half of 846fced's cores on six sites, stated as 7.3, 5.9 and 4.8 for meta nodes, mounts and volumes, and a publish p99 of at most 150 ms over its floor. **Both are missed.**
These are runs of `bench deliver --mounts 4 --duration 15s` on tmpfs and an idle 32-vCPU AMD EPYC VM, the builds in turn, under one load generator (`--binary`). No read was wrong.

| | 846fced | Now |
| --- | --- | --- |
| Frames/min | 38,863; 38,841; 38,852 | 38,882; 38,774; 38,863 |
| Cores of meta nodes | 9.5; 9.7; 9.5 | 9.6; 9.3; 9.5 |
| Of mounts | 7.7; 7.8; 7.8 | 8.1; 8.1; 8.0 |
| Of volumes | 6.2; 6.2; 6.3 | 6.4; 6.4; 6.2 |
| CPU seconds of the whole run, measured by the host | 586; 591; 578 | 565; 562; 563 |
| Publish p99 over its floor, ms | 199; 204; 209 | 256; 258; 226 |
| The same in an earlier series | 219; 148; 141 | 227; 177; 209 |
| Shot delivery p99, s | 9.4; 9.6; 9.9 | 2.1; 2.1; 1.9 |

Publish p99 over its floor was higher in all six pairs, by 8 to 68 ms. **Four more pairs, at 494ddaa6, did not repeat that.** A p99 of 300 publishes is the third or fourth slowest, and varies by more.
The first and the last run of 846fced were disturbed: the first saved only 32,934 frames a minute, and the host withheld CPU from the last.

| | 846fced | 494ddaa6 |
| --- | --- | --- |
| Publish p99 over its floor, ms | 1,670; 231; 202; 403 | 194; 188; 184; 205 |
| The mean publish, ms | 538; 317; 313; 353 | 309; 313; 310; 317 |
| Of that: `create` and `rename`; Raft; imports; the reader, in the second pair | 42; 4; 6; 8 | 39; 4; 6; 8 |
| Cores of meta nodes; mounts; volumes, in the second pair | 9.7; 7.9; 6.3 | 9.9; 8.0; 6.3 |
| Shot delivery p99, s | 8.8; 10.4; 9.0; 10.3 | 1.80; 1.91; 1.83; 2.04 |
| Re-render delivery p99, s | 5.1; 8.6; 8.3; 10.7 | 1.62; 1.72; 1.62; 1.63 |

### A rise of a third was the benchmark's

In the earlier series 846fced reported 7.2 to 7.5, 5.6 to 6.1 and 4.7 to 5.0 cores, and the new build 9.5 to 9.7, 7.9 to 8.0 and 6.2 to 6.3. But `/proc` showed 9.7 to 9.9 cores of
meta nodes against 9.7 to 9.8 in the middle of those loads. The benchmark divided by the time until the last delivery, and 846fced's shots arrive about 5 s later, on an almost idle
cluster. **It now measures during `--duration` only.** The figures of `bench deliver` in the sections above, and the target's, include that tail.

### Each change alone

Four clusters of three sites ran at the same time, each on 8 cores, at 7,000 frames/min, six times with the cores rotated. Cores are means from `/proc`.

| Build | Meta nodes | Mounts | Volumes | Profile of a meta node, millicores: total; reading the state; checking that the site serves |
| --- | --- | --- | --- | --- |
| 846fced | 2.49 | 1.49 | 1.34 | 236; 22.0; 6.0 |
| 1de9d5f5 | 2.59 | 1.53 | 1.31 | 245; 24.5; 5.6 |
| With the read cache across snapshots | 2.55 | 1.53 | 1.31 | 242; 19.9; 3.3 |
| Also with the cheaper check | 2.53 | 1.54 | 1.32 | 241; 18.5; under 2 |

So all the features since 846fced, while unused, had added 4% to meta nodes and 3% to mounts there, and 2% in all. The profiles of leaders, followers, mounts and volumes showed no large added item.

- **The read cache** was valid for one snapshot, which is current for a few milliseconds. Each slot now has the index of the last batch that wrote one of its keys, and a value or an
  absence is valid for every snapshot since. A batch pays one atomic store per write; the effect on the highest commit rate was not measured.
  **That change, 6663c6ab, was removed again:** an error in it would be a stale read, no fault run had covered it, and it gains 1.5% of the meta nodes' CPU time.
- **The check** computed the site's whole status for each snapshot, and read the vector, which most batches change. Its gain is within the noise of the total.

A first series, on a host that withheld 160 to 290 CPU seconds per run, reached 23,000 to 33,000 frames/min and could not resolve such differences. Builds that run at the same time share the noise.

### What stands in the way

In two profiled runs before these changes, the machine was 85 to 87% busy, over a third of the time in the kernel, and made 343,000 to 373,000 context switches a second: over 500 for each frame.

| Share of the profile | Meta nodes | Volumes |
| --- | --- | --- |
| System calls, other than futex | 14 to 15% | 28 to 37% |
| The Go scheduler, with its wakeups | 13% | 9 to 12% |
| Applying the log | 14 to 16% | |
| Answering lookups | 8 to 10% | |
| Searches of Pebble's memtables, within the two rows above and the feed | 14 to 15% | 1% |
| Allocation | 9 to 10% | 4 to 5% |
| Placement's feed | 4% | |
| TLS | 2% | 10% |

In a mount, the FUSE loop outside the handlers takes 24%, and the search of `/proc` at each close about 7%.
No item is near a half, and [earlier attempts](message-cost.md#failures) on the scheduler gained 5 to 25% at a cost in latency. Halving needs fewer messages per frame. Of the slowest
publishes' 535 ms, 435 are replication and the WAN, and 68 are the create and the rename at the mount.
