# Saving logs while they grow

## Problem

A version appears at close, and a killed writer's never does. That suits frames. For `job > task.log` it meant that no
other machine saw the log while the task ran, and that a crash lost it.

## Decisions

**The mount saves on a timer.** It makes the kernel write the dirty pages, then commits an intermediate version. Opening logs
with direct I/O would need no such step, but costs a FUSE request per `write` and breaks `mmap` on older kernels.

**`>` stays a replacement.** Sending each increment as an append is cheaper, but a task and its retry on another node would
interleave in one file. So an intermediate save has the mode that the close would have. The file also stays dirty, so that the
close saves a retained version, and wins over a save made meanwhile.

**Chunks are merged geometrically.** A replacement uploaded the whole last chunk, up to 4 MiB for one line. A chunk per save
is 43,200 chunks a day at 2 s, and reaches the limit per file in 12 days. The buffer now starts a chunk per save and merges
neighbors until each is twice as long as the next: 2,000 saves of 3,000 bytes uploaded 5.5 times the file's size, and had at most
17 chunks. A sole appender compacts every 64 saves, by a conditional replacement. A log with appenders on several mounts is not compacted,
because their open files name the old chunks. The buffer keeps the last page, which the kernel reads and writes again after each save.

**Intermediate saves are never inline.** 50 saves a second of up to 64 KiB would exceed the site's inline budget of 1 MB/s, which manifests need.

**The owner drops an intermediate version when it is superseded.** Giving it a retention of zero would not work: the expiry of a version
expires all earlier ones, those saved by close too. A version that removes older or appended chunks leaves a hidden entry, which
releases them after `keep_versions`.

**The interval comes from a count.** Lease renewals carry each mount's open live files, and return the site's sum. The interval is that sum
over 50 saves a second, within 2 to 60 s. Tokens from the leader would be exact, but add a request per save. Above 3,000 open logs at
one site, the 60 s bound wins over the budget. The effect on publish latency at 18,000 logs was not measured.

**A failure is not a failed save.** No application waits for it, and an outage would add one per interval. The next save resolves its outcome and covers its bytes.
