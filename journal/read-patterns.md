# Read-ahead for any regular reader

At 846fced read-ahead served one forward reader per file, and one reader of whole frames per sequence. Every other read of a
remote file cost a round trip. Reading 32 MiB backward took 22 s at 160 ms, where the link needs 0.3 s.

## The mechanism

Every prediction is an arithmetic progression, of offsets or of frame numbers, and `pattern.FindStride` finds both. Its window is
proportional to what the reader has consumed, so the waste is bounded by the useful bytes.

- **Runs.** Adjacent reads form a run, in either direction. A file has 32.
- **Strides.** The starts of runs are tested at lags of 1 to 4, which separates interleaved streams. Testing any three of the last 16
  starts was rejected by calculation: 23% of the reads of random tiles in a 32 MiB texture would form a progression.
- **Holes.** Streams are followed in coordinates where a hole is at most 128 KiB. A reader of extents is then sequential.
- **Parts.** The ranges that two frames have in common are fetched from the next. Each is anchored to the start, the end or the size
  of its file, whichever explains the previous frame best, because compressed frames differ in size.
- **A queue per link** starts each reader's transfers in order, and keeps 1.5 bandwidth-delay products in flight.

## Results

`shotfs bench patterns`: two sites 160 ms apart at 1 Gbit/s, kernel mounts, tmpfs, every byte verified. Each build ran three times,
alternately. Two such clusters shared four cores of a machine at a load average of 70 to 140, so rows near 1 s vary with the CPU.

| Workload | 846fced, s | New, s | WAN bytes over bytes read |
| --- | --- | --- | --- |
| 32 MiB forward, in calls of 256 KiB | 0.91, 0.69, 0.51 | 0.80, 0.69, 0.78 | 1.00 |
| Backward | 22.3, 22.7, 22.1 | 1.22, 1.35, 1.85 | 1.00 |
| 64 unaligned records of 100 KB, 2 MB apart | 10.8, 11.2, 10.8 | 1.08, 1.19, 1.09 | 1.66, now 2.17 |
| 64 blocks at a negative stride | 11.0, 10.9, 10.7 | 1.10, 1.12, 1.03 | 1.01 |
| Four interleaved streams of 16 MiB | 3.21, 3.34, 3.05 | 1.17, 1.54, 1.08 | 1.00 |
| 64 extents of a sparse file | 11.1, 11.8, 10.8 | 0.48, 0.33, 0.59 | 1.00 |
| 32 random pages with `pread` | 5.48, 5.60, 5.32 | 5.41, 5.40, 5.36 | 16.4 |
| The same, mapped | 5.68, 5.63, 4.99 | 5.85, 5.55, 5.45 | 236, now 52.5: 14.4 and 3.2 times `pread` |
| 32 MiB of a mapping, from its start | 0.74, 0.76, 0.53 | 0.73, 0.66, 0.56 | 1.00 |
| The same from the middle of 128 MiB | 1.11, 1.09, 0.86 | 1.22, 1.08, 1.08 | 3.01 |
| 48 frames of 2 MB | 1.30, 1.80, 1.29 | 2.64, 1.63, 1.39 | 1.00 |
| In reverse | 1.70, 1.65, 1.51 | 2.85, 1.68, 1.56 | 1.00 |
| Every 24th, where no others exist | 1.83, 1.86, 1.51 | 1.79, 1.90, 1.80 | 1.00 |
| Their headers | 8.49, 8.26, 8.63 | 0.81, 0.82, 0.81 | 16.2, which is one block each |
| Header, trailer and a tenth of each | 25.8, 24.9, 27.0 | 2.18, 2.10, 2.09 | 1.82, now 2.15 |
| Slowest of five held files, beside 256 cold readers | 2.64, 2.73, 2.54 | 0.02, 0.14, 0.05 | |
| Median cold page beside another mount's player | 1.14, 1.09, 0.94 | 0.31, 0.18, 0.17 | |

The slow runs of whole frames did not repeat with the cores to themselves: 1.30 and 1.23 s against 1.37 and 1.30 s, and in reverse
1.36 and 1.42 s against 1.50 and 1.51 s. With every 24th frame, the old build used directory order, so that row shows no gain.
One run each showed no cost to tile readers (1.000 x the unique bytes), a USD stage (2.2 s against 2.8) or two AOVs (30.6 fps against 29.7).
2,000 files of 100 KB took 4.7 s against 4.6.

## Each change by itself

Apart from the following, each row above depends on one change.

**The queue.** The old reader sent its window of 256 MiB at once, which is 2 s of this link. With only the queue added, the median cold page
beside a player took 0.29 s, and the player 5.8 s instead of 6.0 to 6.3. The limit is per mount, so many players still lengthen the
link's queue. A traffic class for read-ahead would end that. The existing classes do not fit: as pre-sync, a player would wait behind its backlog.

**The first frame.** 240 frames of 13 MB need 2.71 s at 92% of 10 Gbit/s. A target of 1.25 x leaves 0.41 s, which is less than two round trips of
250 ms. So no predictor that waits for a second frame can meet it. The mount now guesses a playback from the first frame of a shot. These runs
of `bench cold --frames 24` have ten volumes per site and 1 Gbit/s, and so the same ratio of bytes to window. The floor is 1.19 x.

| Build | Time over bytes / bandwidth |
| --- | --- |
| 846fced | 1.47, 1.74, 1.49 |
| New, alternately with it | 1.34, 1.22, 1.25 |
| New without the guess | 1.47, 1.63, 1.69 |
| New, alternately with that | 1.26, 1.28, 1.25 |

At full size the target is missed. One run of each build, with 240 frames at 10 Gbit/s on an idle 32-vCPU VM, gave 2.02 x and 1.75 x. The median frame took 15.3 ms,
where the link needs 11.3 ms, and that alone is 1.47 x. So the limit there appears to be one thread's rate through FUSE, with its verification. A larger `read_ahead_kb`
might raise it and was not tried: it would also enlarge each read-around, and each cold reader's share of the background requests.

A reader of only that frame moves 6.0 times its bytes here, and up to 33 times at 10 Gbit/s. It took 0.84, 0.30 and 0.46 s instead of 0.29 to 0.39.
So a mount guesses wrongly at most once between playbacks. The other frames go to the site's cache, where a farm's other tasks need them.

**Mapped files.** The kernel reads `read_ahead_kb` around each fault, until 100 have missed. A setting of 128 KiB would give 3 x `pread`, but it is
also the size of a sequential reader's requests ([data-path.md](data-path.md)), and is fixed at the open. Instead the mount fails the read-around, and
the kernel requests the one page. Only a request of 1 MiB at an unaligned offset is failed, since that cannot be the folio of a fault. The rest of that MiB is then read
page by page, and a sequential reader that starts in the middle pays one more round trip.

**Background requests.** The held file never reached the mount: cold readers had all 64 of FUSE's background slots. With 2,048 slots it took 0.01 s, but writing 1.5 GB through
a mapping raised the mount's peak memory from 0.9 to 2.1 GB, because writeback uses the same slots. 512 serve about 300 cold readers, and cost at most 448 MiB more.

**Eviction.** `bench patterns --work loop --cache-size 128MiB` plays 1.33 times the site's cache, each pass on another mount. Cells are the share fetched again.

| Build | Second pass | Third pass |
| --- | --- | --- |
| 846fced: LRU | 0.83, 0.82, 0.82 | 1.04, 1.19, 1.16 |
| Returning chunks on probation | 0.42 | 0.99 |
| Also the second copies of hot chunks (chosen) | 0.42, 0.42, 0.43 | 0.61, 0.49, 0.50 |

- The optimum is 0.25, and a probationary fifth gives 0.40. Random eviction would give 0.45 by calculation, but evicts hot and unread chunks too.
- The third mount makes each chunk hot, and its second copy halved the cache. Those copies now crowd the probationary part instead, which is the likely cause of the remainder.
- With a window of an eighth of the cache, a model of the loop missed 75% in its second pass: chunks just read displaced those not yet read. A twelfth gives 40%.
  In a cache this small that window slows the first pass from 5.5 to 6.0 s.

### 240 cold frames on the final code

`bench cold --bandwidth 10Gbit/s` on three sites of ten volumes and an idle machine of 32 cores, three runs each in turn. The first run of 846fced was an outlier.

| | 846fced | a4c31036 | Target |
| --- | --- | --- | --- |
| Time over bytes / bandwidth | 3.72; 2.01; 1.92 | 1.85; 1.76; 1.73 | 1.25 |
| A frame's read, p50, ms; the link needs 10.4 | 35.7; 16.0; 15.6 | 15.9; 14.9; 14.9 | |
| CPU s/GB of volumes and mounts | 29.7; 18.0; 17.3 | 14.3; 14.1; 14.1 | 6 |

[read-path.md](read-path.md#copies-in-the-mount) has what stands in the way.

## A wrong guess

The first sparse workload read only the written bytes, and stayed at 10.7 s. A writer's chunk starts at a multiple of 4 MiB, with zeros up to its first
byte, so those reads were not adjacent. The workload now reads what `SEEK_DATA` reports, as `cp` and `tar` do, with at most 192 KiB of such zeros per extent.
A program that has its own index of irregular extents still pays a round trip for each.
