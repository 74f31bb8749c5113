# One barrier for a path, and delegations for a scan

Unless stated, figures are from `shotfs bench paths` on a 32-core machine at a load average of 55 to 125, with 8c0a23f
and the new build in turn. For the LAN rows, 8c0a23f's emulator was patched to the same delay.

## Problem and roofline

A mount without delegations passed a barrier for each name of a path, and `du` one for each file. A barrier is two LAN
round trips, so the floor of a call on a LAN of 3 ms is 6 ms. P3 forbids a kernel cache of file entries, so the floor of
a scan is one FUSE round trip per file for `du` and five for `ls -l`. At 60 µs that is 1.4 and 7.2 s for 24,000 files.

## Paths

| Option | Verdict |
| --- | --- |
| Answer directories from memory, and verify them at the last name | Not built. It needs the kernel's one ESTALE retry, which write opens need too, and does nothing for a cold path |
| Reuse a barrier for some milliseconds | Breaks P3 for a call that starts in that time |
| Read the call's paths from `/proc`, and resolve them at its first request | Chosen. `mount/walk.go` has the three rules that tie an answer to one call |

| LAN of 3 ms | 8c0a23f, ms | Shared barrier alone | With early lookups and the rest |
| --- | --- | --- | --- |
| stat at depth 9 | 86, 85, 86; 90, 89, 94 | 10.8, 9.5 | 12.0, 10.5, 10.6 |
| Write and rename, floor 160 | 333, 329, 345; 336, 346, 333 | 259, 266 | 254, 251, 248 |

The manifest misses its 200 ms. Its open, the `lstat` that Go's `os.Rename` adds, the rename's walk and the rename's own
read each pass a barrier. The kernel looks up a name twice when its node has changed, and nothing tells that second
request from a new call. Two commits and their imports cross the LANs too.

`shutil.copy2` did not gain: 199, 199, 203 ms became 195, 201, 196, and 612, 610, 604 in a remote directory became 608,
612, 603. The WAN forces 160 and 560. The rest is about ten calls by path, each of which needs its own barrier.

## The cost of reading /proc

`bench deliver --mounts 4 --rate 3000 --lookup-rate 100 --duration 12s`:

| Build | Publish p50 / p99, ms | Cores of 12 mounts |
| --- | --- | --- |
| 8c0a23f | 242 / 483 | 1.1 |
| Current directory attributes, shared barriers | 241 / 477, 240 / 482 | 1.8, 2.0 |
| The thread's file kept open, `process_vm_readv`, no goroutine since Linux 5.7 | 239 / 478 | 1.6 |
| 8c0a23f, in turn with the next row | 247 / 490, 237 / 468, 240 / 478 | 1.1, 1.1, 1.2 |
| Also with name changes outside the directory lock | 242 / 411, 242 / 415, 241 / 421 | 1.3, 1.4, 1.3 |

The guess that the saved barriers would pay for current attributes was wrong: barriers fell by only 16%. The GETATTR of
each permission check remains. The slowest of four `ls -l` in those last runs rose from 129 to 213 ms to 369 to 382 ms; the cause was not found.

## Scans

Serving attributes from the listing's barrier would break P3: a stat can start long after the listing. So a scan obtains
delegations for the next 256 to 1,024 entries.

| 24,000 files in 100 directories | 8c0a23f, s | Delegated, s |
| --- | --- | --- |
| `du` | 17.4, 18.5, 15.2 | 4.7, 5.9, 6.9 |
| `ls -lR` | 38.7, 40.4, 49.5 | 14.2, 13.3, 25.4 |

`du` of 6,000 files passes 354 barriers. Two thirds of the mount's CPU in `ls -lR` is now in reads and writes of `/dev/fuse`.

- The first version made `du` slower, 17.1 s against 11.9 on an 8-core VM. Its lookups shared the barrier of the
  directory's GETATTR, so they never counted as uses of a delegation and the lease was not renewed.
- Renewals were 100 ms apart, which would have been the time per directory. A waiting scan now triggers one.
- In a directory that receives frames, each stat also sends a GETATTR. It needs no barrier if the call's path provably
  continues to a delegated file: 3,000 entries then passed 56 barriers. A path through a symbolic link has no such proof.
- Only ascending lookups of adjacent names count, or random readers of a listed directory would delegate all of it.

## Listings and the directory lock

Pages after the first load in the background. The first is read inside READDIR, under the lock: reading it at OPENDIR would
break P6 for a descriptor that was opened before the manifest arrived. A reader that outruns the loader also waits under the lock.
