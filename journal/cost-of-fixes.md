# What the bug fixes cost at peak

Commits 1c2dda9 and 828c4f9 ran alternately, three times each, on an otherwise idle AMD EPYC VM with 32 vCPUs. Each run was the
[studio's mix](../docs/performance.md#publishing-in-a-studios-mix) with 4 mounts per site, on tmpfs. One process then wrote 64 MiB in calls of three sizes, timed without the close.
No run had a wrong read or a failure.

| Figure | 1c2dda9 | 828c4f9 |
| --- | --- | --- |
| Frames/min of 40,000 offered | 28,762; 38,651; 38,831 | 38,784; 38,799; 38,668 |
| Publish p99, ms | 1,690; 634; 566 | 640; 558; 613 |
| Worst publish, ms | 2,530; 706; 717 | 714; 624; 722 |
| Close p99, ms | 1,340; 363; 347 | 332; 326; 324 |
| 4 KiB calls, MB/s | 800; 848; 877 | 56; 58; 65 |
| 64 KiB calls, MB/s | 1,642; 1,841; 1,836 | 130; 208; 313 |
| 1 MiB calls, MB/s | 316; 2,050; 1,563 | 127; 140; 485 |

Publishing is unchanged; the slow first run was the machine's first. Write calls pay for [dropping the writeback cache](draft-authorship.md#the-writeback-cache).

Commits 1c2dda9 and 7e5259e then ran the same mix alternately, on a busier host. No run had a wrong read or a failure, and the ranges overlap.

| Figure | 1c2dda9 | 7e5259e |
| --- | --- | --- |
| Frames/min of 40,000 offered | 27,674; 34,180; 37,770 | 31,165; 38,462; 35,187 |
| Publish p99, ms | 1,670; 1,220; 759 | 1,120; 626; 640 |
