# From 3 to 48 volumes

An earlier attempt on one-core machines measured only CPU starvation. Capping each volume's network at 50 Mbit/s made it
the bottleneck: no volume used more than 17 CPU seconds in a run. Frames are 250 KB so that each volume has enough chunks
for hashing to spread them. The curve is in docs/scaling.md; the four smaller sites ran side by side.

## Rebalancing on saturated links (683cb6c)

- **Both holders could send a chunk to an added volume**, since each queried it once per batch. Now the displaced holder
  sends first, and a sender queries again just before each copy.
- **A late volume failed confirmations.** The moves saturate its link, queries were canceled on suspicion, and the pass
  was repeated only after a pause as long as itself. Queries are now repeated until the volume is down.
- **A briefly silent volume was skipped, and the sweep counted as complete.** Only the return of a volume that was down
  starts another sweep, so the copy could wait for the periodic one, up to 6 hours. Found by reading; now tested.

| Volumes | Copies sent, before | After | Incomplete sweeps, before | After |
| --- | --- | --- | --- | --- |
| 3 | 701 | 631, 644 | 4 | 0, 0 |
| 6 | 890 | 724, 765 | 7 | 1, 0 |
| 12 | 1,050 | 843, 898 | 16 | 5, 4 |
| 24 | 1,362 | 1,116 | 26 | 14 |

These count an addition and a repair. The three changes were not measured apart. The guess was that nearly every added
chunk crossed twice; the gain of 8 to 20% shows that most did not.

## Incast

Saves then reached 75% of linear at 24 and 48 volumes, single readers took two to three times as long as the others, and
connections timed out. The guesses were uneven hashing and hedged copies. The kernel's counters showed something else: each
volume had 650 to 950 TCP retransmission timeouts per run, with timers backed off to 8 s, and sent twice the bytes that
it served. A connection keeps a few packets in flight however full the link is, and a site has connections in proportion
to its volumes. These links magnify that: they carry 50 Mbit/s in packets of up to 60,000 bytes.

Each row is one run of 16 clients on 49 volumes (48 where marked, with the time of 15 clients in the two middle rows). The
floors are 15.7 and 7.8 s.

| Congestion control | Uploads admitted at once | Packet size | Slowest save | Slowest read |
| --- | --- | --- | --- | --- |
| BBR | All | 60,000 | 25.6 s | 18.0 s |
| BBR | 4 chunks | 60,000 | 21.8 s | 14.1 s |
| BBR | All | 9,000 (48) | 28.5 s | 12.9 s |
| BBR | 4 chunks | 9,000 (48) | 21.9 s | 24.4 s |
| Reno | All | 60,000 | 31.2 s | 10.7 s |
| Reno | 4 connections | 60,000 (48) | 22.5 s | 10.9 s |

So admission fixes saves, Reno fixes reads, and smaller packets fix neither. BBR was these machines' default. Reno does not
lower the count of timeouts; it only ends the starvation of single connections.

Admitting chunks was a prototype: a paused mount with hundreds of queued chunks would hold every slot in turn. The gate
(ebe0de4) admits connections, for at most 250 ms each, so such a mount costs one turn. Chunks under 128 KiB bypass it, which
keeps its round trip out of small frames. On loopback with 13 MB frames, three alternating runs saved 520, 652 and 792 MB/s
without the gate and Reno, and 611, 783 and 807 MB/s with them.

| Volumes | Saves before, MB/s | After | Reads before, MB/s | After |
| --- | --- | --- | --- | --- |
| 3 | 6.0, 7.5 | 7.9 | 17.2, 16.0 | 17.4 |
| 12 | 23.4, 24.2 | 28.5 | 63.0, 23.5 | 63.0 |
| 24 | 41.1, 40.4 | 49.0 | 66.0, 113 | 120 |
| 48 | 80.9, 83.2, 78.9 | 106 | 186, 218, 224 | 220 |

Three volumes got faster too, so the share of linear rose less. Much of the rest is the size of the test: with 400 copies and
200 reads per volume, the busiest of 48 is expected to get 11% and 16% more than the mean. Longer runs were not tried.

An added volume still lost connections at 48, and took 40 s where its link needs 16. Each sender had eight chunks in flight,
which probably outlasted its turn. Since 2bb5f11 the site's volumes share 32 moves per receiver. That is not measured.

## The workload's own faults

`--spare` took its total once stored bytes had been constant for 5 s. A failed pass is repeated after a longer pause, so
surplus copies could be part of that total, and repair never restored them. The first fix expected twice the saved bytes and
hung too, because stored bytes include record headers. It now counts copies, and fails after a minute without change.
