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

## Unresolved

- **Saves reach 75% of linear at 24 and 48 volumes.** Part is the test: with 400 copies per volume, the fullest of 48 is
  expected to hold 11% more than the mean. Part is surplus copies, presumably from hedging: at 48, sweeps deleted 1,500 to
  1,800 copies, where the addition explains about 390.
- **Connections break on saturated links.** Volumes logged keepalive timeouts during saves and additions, and stalls
  probably explain the slow reads at 12 and 24. No cause was isolated. Moves are bounded per sender only, so 48 volumes
  send up to 384 chunks to one at once. Admission by the receiver was not tried.
- **Repair is not timed above 6 volumes.** The workload first expected repair to restore surplus copies too, and never
  ended. It now takes its total after the addition, but still did not end within 20 s in one run at 6, both at 12 and one
  at 24, although the volumes' metrics showed exactly twice as many copies as chunks. Surplus that outlasts its 5 s of
  settling is the likely cause. In the other run at 24 a status call timed out, and at 48 the spare was killed, at a fixed
  time, before the addition had settled. Worker 0 then writes no result, not even its throughput.
