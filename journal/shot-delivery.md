# Why a shot of small frames took ten seconds

At peak, `bench deliver` took 3 to 4 s at the median and 9 to 11 s at worst to deliver 48 frames of 250 KB. The suspects were the CPU,
the links' queues and the lookups. The floor is the publish, one round trip and 0.1 s of a link: about 0.7 s.

## The trace

The benchmark now divides each delivery at its slowest site into the manifest, the frames that took 60 ms or more, the other frames and the
published version. It lists the stalled frames. The load was not the cause: three sites at 3,000 frames a minute, on four cores, gave 7.9 s.

| Delivery at peak, 846fced | ms | Manifest | Stalls | Other frames | Stalled frames |
| --- | --- | --- | --- | --- | --- |
| A median one | 4,010 | 269 | 3,424 | 108 | 16, of 211 to 228 ms |
| The slowest of a run | 11,247 | 301 | 10,898 | 47 | 43, of about 250 ms |

Nearly every frame waited for one round trip, so nothing was read ahead.

## Causes

| Cause | Fix |
| --- | --- |
| A name counted as fetched once it had been predicted. If the frame did not exist yet, or was rendered again, every frame in the window missed | A prediction records each version, and starts again at one that differs. Each name is used once |
| A sequence had one prediction, which any other read of it replaced | Four predictions, and steps are detected in a history of reads |
| A shot has four AOVs, and the first frame of each cost a round trip | The second AOV fetches the others of that frame, up to 2 MiB |
| One frame number per mount linked the AOVs, so a reader of another shot separated them | A history of frames, searched by directory |

## Results

`bench deliver --topology six-sites.yaml --mounts 4 --duration 15s`, on an otherwise idle 32-vCPU AMD EPYC VM, on tmpfs. The first two builds ran alternately.
A run has 12 shots and 6 re-renders, so its p99 is its slowest. No run had a wrong read. The first run on each new VM was short of CPU, with over 160 s withheld by the host:
that of 846fced, which reached 24,221 frames a minute, and the last row. The target of 2 s is met for re-renders, and missed for new shots.

| Build | Shot p50, s | Shot p99, s | Re-render p50, s | Re-render p99, s |
| --- | --- | --- | --- | --- |
| 846fced | 3.93, 3.76, 3.45 | 9.07, 10.8, 11.3 | None, 4.02, 4.76 | None, 7.15, 9.27 |
| The first three fixes, and one history of 64 frames | 1.76, 1.71, 1.44 | 2.54, 2.30, 2.22 | 1.73, 1.44, 1.58 | 1.98, 1.69, 1.98 |
| All four, in one run at the full rate | 1.85 | 2.67 | 1.45 | 1.67 |
| The same in a run that reached only 22,192 frames a minute | 4.24 | 8.75 | None | None |

One history of 64 frames was a wrong guess. A cached shot is read at 200 frames a second or more, and displaced the waiting reader's frames within a round trip.
In each of those runs one delivery still stalled at all of its first five frames. After the fourth fix none of the three slowest did, and all three were
at the site that renders the burst. There the frames that did not stall took 1.2 s together, about 30 ms each.

The fixes were not timed one at a time, but the trace separates them. The first two remove the stalls after the second frame of each AOV, up to 35 of them. The third removes two.

## What remains

| Part | ms |
| --- | --- |
| The manifest | 200 to 400 |
| Three round trips: the first AOV, the second, and the second frame | Up to 780 |
| The other frames. Each open passes a barrier, since files younger than 5 s are not delegated | 170 to 1,270 |
| One more round trip if the version has a copy of a frame, whose chunks have new IDs | Up to 280 |

Fewer round trips would mean fetching a shot on the evidence of one small frame, which every render task and every manifest of one frame also gives.
The largest part is now the open of each frame on a busy site. That its barrier is the cost is inferred from the lookups of the same runs, and was not traced.

# Real shots under `place_on`, on separate machines

## Questions

1. On 45 machines in three sites, with two volumes of the farthest site stopped for 60% of the time: what do the new backoff and
   the substitutes each gain, and what does a reading machine gain from eight cores instead of four?
