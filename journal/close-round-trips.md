# Close in two round trips or one

Close first makes the bytes durable at a second location, and then waits until a second site has imported the record:
2 N, where the physical floor is N. Can both travel together?

P2 is the obstacle. A record goes to every site at once. If the writer's site dies while the bytes are still on their
way, a third site must not show the name. So either every site receives the bytes with the record, or every site holds
the record back until the second site reports the bytes.

## Bytes inside the record (built)

Commit `09b2d80` adds `one_trip_close: true`: frames of up to 128 KiB are inline, with no budget. P2 holds by
construction. But each frame crosses five links instead of one, and enters the log and the state of 18 meta nodes
instead of four volumes, in the stream that manifests cannot overtake.

`bench deliver` at that commit: six sites on one idle 32-vCPU machine, 48 kernel mounts, 40,000 frames/min of 100 KB.
Two trips ran three times for 10 s. One trip ran once, for 5 s.

| Design | Frames/min | Close p50, ms | Close p99, ms | Publish p99, ms | Cores: meta, volumes |
| --- | --- | --- | --- | --- | --- |
| Two round trips | 36,010 to 36,281 | 215 to 219 | 312 to 323 | 523 to 561 | 8.7, 6.3 |
| One round trip | 8,940 | 2,950 | 7,280 | 17,600 | 15.9, 0.6 |

One machine exaggerates the collapse, but not the ratio of the costs, and frames of 13 MB could never travel this way.

## Holding the record back (not built)

The stream is never reordered, so each manifest would wait for the report on the last frame before it. From `lon` with
copies at `sof`, that reaches `sel` after 40 + 125 ms instead of 120 ms, and later still whenever bulk traffic queues or a
volume fails. By arithmetic it saves a renderer 80 ms per frame and costs every publish at peak 45 ms or more.

## Decision

Two round trips. Publish latency matters more than a close that follows minutes of rendering. Files up to 64 KiB,
manifests among them, already close in one round trip within the inline budget.
