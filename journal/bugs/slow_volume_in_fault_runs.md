# `bench faults` does not pass with slow volumes

Open. No run lost data or read wrongly. Each was `shotfs bench faults --seed 1 --load 0.5` on four cores and links of 10 Gbit/s. "Slow" is `shotfs dev slow` on one volume of each site, repeated every 8 s.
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
`stage` calls that an old mount or cluster version 4 refuses. Not tested: power loss with unsynced writes, the upgrade with 8+2 stripes, and residency on relays.
