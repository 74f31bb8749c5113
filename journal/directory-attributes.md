# Current attributes of directories

## Problem

The kernel cached a directory's attributes for a second. Python lists a directory again only when its modification time
changes, and missed 14 of 20 modules that another mount had closed.

## Options

The kernel has one timeout for all attributes, and sends the same GETATTR for `stat` and for the permission check of a walk.

| Option | Verdict |
| --- | --- |
| A timeout of one jiffy | Still stale after a fast commit |
| No caching, and a barrier for each GETATTR | Twice the barriers, and none saved by delegations |
| Delegate every directory's entries | Each new frame would wait for a recall |
| Delegate those of quiet directories; otherwise pass a barrier only if the caller's system call may be a stat | Chosen |

## Cost

`go test ./test/filesystem -run '^$' -bench DeepPath -benchtime 15x`, a file below eight directories. Medians of three
alternating runs, on 32 cores with a load average of 100, so the counts of barriers say more than the times.

| Case | Before, ms | After, ms | Barriers before | After |
| --- | --- | --- | --- | --- |
| stat on a busy mount | 0.03, 0.04, 0.12 | 0.03, 0.05, 0.02 | 0.1 | 0 |
| open on a busy mount | 0.22, 0.28, 0.11 | 0.42, 0.19, 0.12 | 0.1 | 0 |
| stat on an idle mount | 4.8, 8.1, 19.8 | 8.8, 9.8, 8.1 | 7.7 | 8.4 |
| open on an idle mount | 5.8, 8.1, 12.2 | 7.6, 12.4, 8.5 | 7.7 | 7.8 |
| stat just after the directory changed | 0.18, 0.19, 0.26 | 3.6, 2.7, 2.4 | 0 | 2.5 |
| open, likewise | 0.66, 0.61, 0.38 | 5.1, 3.4, 1.6 | 0 | 1 |

In the last two rows the old mount had not yet noticed the change, and so still used the file's delegation.

`bench deliver --mounts 4 --rate 3000 --lookup-rate 100`, three sites on that machine, alternating:

| Build | Publish p50, ms | p99, ms | Cores of 12 mounts |
| --- | --- | --- | --- |
| Before, at a load average of 100 | 330, 295, 273 | 548, 537, 504 | |
| Grants requested only during a lease | 357, 311, 324 | 575, 534, 537 | |
| Before, at a load average falling to 55 | 248, 244, 241 | 478, 474, 479 | 1.5, 1.6, 1.6 |
| Grants always requested; chosen | 265, 258, 253 | 509, 492, 492 | 1.9, 2.2, 2.2 |

So a right answer costs 3 to 6% of p99 where the mounts compete for processors. Each directory of a path that is busy or not
delegated now takes one more request. It was not measured on idle machines. The guess that yielding to the caller caused the
difference was not confirmed: without the yield, p50 was 500, 503 and 645 ms against 504, 531 and 683, and 464, 489 and 590 before.

## Limits that remain

| Limit | Why |
| --- | --- |
| After a stall, `chdir`, `stat` and `O_PATH` can see a directory's old state for 0.25 s | A FUSE timeout counts from the reply's arrival, and a mount can be paused between its last check and the reply. Only a kernel that caches no directory avoids it, at two or three requests for every component |
| ESTALE after two concurrent changes of an ancestor | The kernel repeats a walk once. The call has no effect |
| Delegations need clocks that run at similar rates | Without a clock, a dead holder would block its site for ever |
| A restored site forgets unacknowledged changes that only it had | No copy of them exists. POSIX asks for an fsync of the directory too |
| The inode number of a doubly created file changes | Otherwise each create waits for a WAN round trip under the directory lock |
