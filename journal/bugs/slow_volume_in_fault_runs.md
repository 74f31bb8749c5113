# `bench faults` does not pass with slow volumes

The long read is [fixed](#the-read-at-a-cut-off-site), and the slow audit and the [slow `fsck`](#fsck-with-slow-volumes) are open. No run lost data or read wrongly. Each was `shotfs bench faults --seed 1 --load 0.5` on four cores and links of 10 Gbit/s. "Slow" is `shotfs dev slow` on one volume of each site, repeated every 8 s.
K is `kill-site,cut-site,cut-link,kill-volume,pause-volume,cut-volume,full-volume-disk,kill-mount`.

| Volumes per site; round trips | Flags | Slow | Result |
| --- | --- | --- | --- |
| 6; 6 to 14 ms | `--faults 21 --kinds K` | Yes, twice | Reads at a cut-off site waited 10.2 to 10.7 s, over the promised 10 s |
| The same | The same | No | Passed; the longest wait was 9.1 s |
| The same | `--faults 50` | Yes | No violation in 28 faults. Then `fsck` listed 7 repairable copies 2 minutes after `restore-servers`, and none after a restart |
| The same | `--faults 3 --kinds restore-servers` | No | Passed |
| 11; 80 to 250 ms | `--faults 50` | Yes | A site did not recover within 90 s of fault 21; 68 violations of P5 |
| 11; 6 to 14 ms | `--faults 50` | Yes | Interrupted after 28 faults: 141 violations of P5, 11 of availability, and 3 of P2 (EIO) |

The last two saturated their cores, and must be repeated on a larger machine. The slow volume as the cause is inferred from one control run each, and was not traced.

A rolling upgrade from 846fced, with 7 volumes per site, slow volumes and 48 kills, kept all 800 old files. `bench faults check` reported 204 violations of availability, all of them
`stage` calls that an old mount or cluster version 4 refuses. Not tested: the upgrade with 8+2 stripes, and residency on relays.

## The read at a cut-off site

Each row adds a change, and is one run of `--faults 8 --kinds cut-site --load 0.5 --slow-volumes` with 6 volumes per site. Half the faults of the first were `restore-servers`.

| Change | Violations | Longest wait |
| --- | --- | --- |
| None. A slow volume misses seven ticks in eight, and so counted a peer's silence too slowly | 3 | 10.9 s |
| A gap of up to 500 ms between ticks counts towards an outage | 9 | Over 10.6 s |
| Longer gaps count as 500 ms, and a volume that fetches through its primary gives up once it knows that the site is cut off | 4 | 11.1 s |
| The mount refuses the same read for 500 ms | 0 | 9.6 s |

**The first guess was only a part.** The mount's log had two failures for each long read. The first came within 9.1 s, and the kernel then repeated the read, which the slow volume took 1.2 to 4.8 s to refuse.

## The audit after a restore

It did not recur. After each of four `restore-servers` with slow volumes, `fsck` passed within 23 s. [A verification could miss moving copies](verification_misses_moving_copy.md), which may explain the seven, but that is not shown.

## `fsck` with slow volumes

Three runs had a machine of 32 cores, 11 volumes per site, and `--faults 50 --load 0.5 --slow-volumes --upgrade-from BINARY --old-frames 200`. Each stopped at its first `fsck`, after 7 faults of which one had corrupted a volume. None had a violation until then.

| Build | `fsck` of 5 GB |
| --- | --- |
| b765b3b7 | Reported intact copies as lost; [fixed](verification_misses_moving_copy.md) |
| e365b8c5 | Reported the corrupt fragments, and no later call passed within the run's 2 minutes |
| bb46afc3 | One call did not end within the 2 minutes |

The cause was not traced. By reading, a verification is canceled whenever its volume is silent, and then repeats its whole batch there.
