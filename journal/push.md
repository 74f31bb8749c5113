# Delivering a shot to every site

The target is a shot under `place_on` verified at six sites within 5 s of its last close, at 7,000 frames of 13 MB a minute on links of 10 Gbit/s.
By calculation three things prevented it. Pre-sync had 256 MiB in flight, which is 1.07 GB/s at 250 ms where a site needs 1.52. Nothing moved before a file's commit.
And only two sites were sources, one of which renders 1.2 GB/s and has 1.15 on each link.

Unless a table says otherwise, the runs used dev clusters on tmpfs, on four cores of a busy 32-vCPU AMD EPYC VM, with the builds in turn.

## Pre-sync

**The window** is twice the sum of the links' bandwidth-delay products, and one file may take three eighths of it. The number of files in flight stays bounded, at 8,192 and at 128 in a repair.
Four cores cannot fill 10 Gbit/s, so the round trip was lengthened instead: two sites, 4 Gbit/s and 1,500 ms, and a rule applied to 1.3 GB in 100 files.

| Build | Seconds from `policy apply` until the other site's volumes had the bytes |
| --- | --- |
| 846fced | 10.7; 12.7; 13.4 |
| Derived window, with the byte path of version 5 and without pushes | 8.1; 7.8; 11.5 |

The least is about 5 s: the policy's half round trip, one for the request, and 2.8 s on the link. The second row's limit was not traced; it is probably the cores.

**The order.** The queue was a FIFO of files, so under a backlog all shots that rendered together finished together. A file now joins its directory's waiting group of up to 256.
Draining a whole directory first was rejected, because one directory can receive 79% of the frames and would starve the rest. Only unit tests cover this: no benchmark has a backlog of interleaved shots.

**The rate of location changes.** A pause of 50 ms between batches of 256 capped it at 5,120 files/s. Removing the pause would undo [placement-churn.md](placement-churn.md),
where 10 ms raised publish p99 by 18% during a rule change and 50 ms by 4%. Instead each 256 saves that the change feed sees shorten one pause to a fifth.

| 20,000 changes/s offered, in virtual time, to an owner without a limit | Owner 5 ms away | 250 ms |
| --- | --- | --- |
| None is a save, which is also the former rate for any mix | 5,096 | 4,994 |
| 7,000 are saves | 10,677 | 10,421 |
| All are | 19,908 | 19,495 |

That is `TestChangeRateFollowsSavesButNotARuleChange`. It was not measured on real processes. The feed itself already skipped its pause while it had a backlog.

## Designs of a push

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Who starts it | The volume that receives the off-site copy, which has the whole chunk in memory | The writer's site, after the save: it would gather the stripe again, and pre-sync would overtake it |
| Who moves the bytes | The receiver's primary, after an offer. Reads and pre-sync join its fetch as they join each other | The sender, over fragment streams. To cross once it must ask first, which costs the same 1.5 round trips. And those streams are warm only to assemblers, while every pair has a primed bulk connection. A piece has up to 2 MiB, so a call per piece costs little |
| Where they wait | The primary's cache, which serves readers in one hop and is bounded and evictable | Memory, which a file that is written for an hour exceeds. A stripe under the writer's lease, which would save the cache's write but take durable space and need a new stamp on every holder |
| Which links | A tree per chunk, from the bytes that this volume's pushes have in flight on each link | A random site for the off-site copy, which balances the links but makes closes wait for the farthest |

All offers leave at once, and a relay's request waits for the relay's own fetch. If each site made the next offer, the commit would arrive first and pre-sync would fetch from the two listed sites.

An uncommitted chunk has no path, so no residency scan finds it. A volume therefore drops all the pushed chunks that it tracks when the residency revision rises, before its sweep can report that revision, and at its start.

## Results

**The target's load, divided by 16**, on an otherwise idle 32-vCPU VM: six sites of ten volumes, 625 Mbit/s, 437 frames of 13 MB a minute under the rule and 2,062 of 250 KB without, for 15 s.
Shots had 6 frames, so that there were 14. The second row is bdb7b55, which also has the byte path of version 5 and direct reads of stripes.

| Build | Shot after its last close, p50 and worst, ms | Worst from the last frame's start | Close p99 | Volumes' cores | WAN bytes per byte and site | GB on the three busiest links, of 1.48 saved |
| --- | --- | --- | --- | --- | --- | --- |
| 846fced | 3,580 and 6,650; 688 and 1,010; 588 and 992 | 15,400; 2,420; 1,870 | 1,820; 834; 631 | 19.2; 15.9; 15.6 | 1.02; 1.01; 1.01 | 1.0, 0.85, 0.67 |
| With pushes | 467 and 762; 435 and 651; 425 and 608 | 1,630; 1,560; 1,520 | 552; 562; 546 | 10.1; 10.0; 9.8 | 1.01 in all | 1.0, 0.69, 0.51 |

846fced's first run was the machine's first use of its memory, and probably paid for that. Its other two meet the target as well: **dividing the load removes the fixed window's limit**, and a shot of 6 frames is read in an eighth of the time.
All 1,612 pushes of each run arrived. [ruled-shots.yaml](../test/fleet/ruled-shots.yaml) is the full size.

    shotfs dev up --dir DIR --topology TOPOLOGY --mounts 2      # six-sites.yaml with that bandwidth, volume_nodes: 10 and meta_nodes: 1
    shotfs policy apply --config DIR/shotfs.yaml POLICY         # that of ruled-shots.yaml
    shotfs bench deliver --dir DIR --mix farm --duration 15s --rate 2062 --frame-size 250KB --read-period 9999 --verify-period 9999 --publish-rate 0 --lookup-rate 0 &
    shotfs bench deliver --dir DIR --mix farm --duration 15s --rate 437 --shot-frames 6 --read-period 1 --read-everywhere --rerender-after 0s --verify-period 9999 --publish-rate 2 --lookup-rate 60

**Each part by itself.** One build with one condition changed, on six sites of two volumes, at 66 Mbit/s with 300 frames of 2 MB a minute for 20 s, in 13 shots.

| Variant | Shot after its last close, p50, ms | Worst | Close p99 | MB on the three busiest links, of 165 that each could carry |
| --- | --- | --- | --- | --- |
| No push | 620; 728; 665 | 1,060; 1,160; 1,070 | 976; 1,370; 1,340 | 130, 120, 100 |
| The distributor sends every copy | 683; 691; 685 | 962; 1,020; 1,150 | 1,020; 1,140; 1,430 | 100, 90, 90 |
| Tree | 616; 755; 689 | 991; 1,110; 1,010 | 1,190; 1,300; 1,290 | 110, 100, 70 |

The guess had been a clear gain. **There is none in latency here:** the benchmark writes a frame at once, so a push starts only about one round trip before pre-sync would, and pre-sync already shared the load between two sources.
The tree relieves the writer's links a little. It did no better than the star on these equal links, and is kept for slow or cut ones, and because with a star one site sends four times what it receives.

**A file that takes time to write** gains more. 100 MB are written in 8 s under a temporary name, and renamed. Three sites, 200 Mbit/s:

| Build | Close and rename, s | From then until both other sites had verified it, s |
| --- | --- | --- |
| 846fced | 0.63; 0.55; 0.63 | 2.47; 2.51; 2.55 |
| No push | 0.63; 0.53; 0.55 | 2.46; 2.70; 2.35 |
| Push | 0.54; 0.62; 0.57 | 0.75; 0.73; 0.64 |

**A killed volume** at the site that distributes most chunks, halfway through the load of 2 MB frames, with three volumes per site. No operation failed.

| Variant | Worst shot after its last close, ms | Close p99 | WAN bytes per byte and site | Pushes that failed, of about 410 |
| --- | --- | --- | --- | --- |
| No push | 1,150; 1,480; 1,120 | 1,540; 1,510; 1,630 | 1.007; 1.001; 1.002 | |
| Tree | 1,220; 1,300; 1,220 | 2,430; 1,420; 1,340 | 1.009; 1.005; 1.005 | 6; 3; 0 |

The slow close of the first run was not traced.

## What remains

- A receiving site writes each byte to a cache and then as a stripe. The cached copy goes about 4 to 8 s after its instance is listed, usually before the kernel would write it back.
- The planner knows only its own pushes. It learns of other traffic on a link through the longer time that they take there.
- A rule that matches only after a rename into another directory gets no push.
