# Independent promise checks

## Commit 3da274d

`shotfs bench faults` had passed 500 faults, but it checks P5 only at 80 s and did not notice when the wait for a second
site was removed. This check used a separate recorder and checker, written from the documented promises and sharing no
code with the product. Each scenario ran on its own three-site dev cluster, through kernel mounts, and compared every
byte read. The machine was busy (load average 270 to 480 on 32 cores), but a separate probe saw no scheduler or fsync
stall over 0.3 s, so stalls explain none of the times below.

| Promise | Method | Result |
| --- | --- | --- |
| P1, P2 | 16 kinds of writer (inline, chunked, empty, append, fsync, renames, remote owner) at a site with round trips of 800 ms or more. The site is cut off and killed within 0.1 s of one kind's return, once per kind. Both survivors are then read. | All 1,265 acknowledged changes present; no dangling name |
| P3, P4, P6, P7 | 12 readers on two mounts poll files that are quiet for 7 s; the leader had 50 to 103 keys delegated. Then overwrite, rename, create, directory and symlink swap, and a manifest across three sites, with a holder paused, the leader paused or killed, or both. 10 rounds with a local writer, 10 with a remote one. | 161,519 reads; none stale, torn or failed |
| P5, P8 | 26 concurrent calls at a cut-off site: in a new outage, a known one, and after a restart. Sites compared after healing. | Held files served. Other reads and namespace calls fail within 5 s, or 0.04 s once the outage is known; close within 29.9 s. Sites converge. Findings 2 to 4 |
| P7, available | Six mounts read 24 MiB while three are killed or paused, sometimes with a volume; 12 rounds. | 69 failed reads from peers; every surviving reader correct; those on untouched mounts within 2 s |
| Residency | Marked bytes searched for on every disk: with an owner at the excluded site, a rule added later, a dead link, and an allowed site cut off. | No marker at an excluded location. Finding 5 |

### Findings

1. **A read that overlaps a truncation on the same mount returns zeros, without any fault.** Truncating `aaaaaaaa` to
   4 bytes let a reader see `aaaa\0\0\0\0`. The saved version is correct. From the code: the draft shrinks before the
   kernel applies the SETATTR reply, and the kernel fills the short READ with zeros. `truncate` commits inside SETATTR,
   so its window is a WAN round trip. With `ftruncate` in a loop, 61 of 8,428 reads had zeros; on the local disk, 0 of 471,144.
2. **Calls that save implicitly exceed the 10 s bound.** At a cut-off site, `truncate`, and `rename` or `link` of a file
   with unsaved writes, fail after 28.5 s. The last two hold the kernel's directory lock, so reads of held files in
   that directory blocked for 27 s, and for 55 s behind two renames.
3. **Timeouts on one file add up.** The second of two appenders failed after 57 s, and a read of the file waited 26 s.
4. **A rename after the failed close of a new file returns ENOENT**, which P5 excludes.
5. **Losing one link fails saves under residency.** With `confine_to: [lon, van]` and their link cut, close fails with
   EIO. Refusing the relay is correct, but the promise of availability stated no such limit.

Commit 8db7f88 answers them. A short READ now waits until the kernel has had 100 ms to apply a truncation; keeping
readers off the draft would have fixed `truncate` but not `ftruncate`. The save before a rename, link or unlock fails
after 9 s without progress, and at once at a site known to be cut off. A close's timeout includes its wait for another
caller's commit. Findings 4 and 5, and `truncate` failing after `save_timeout`, are now stated limits.

### Checks of the checker

- A plain `mkdir`, which promises no durability, ran beside the P1 writers and was lost in every round, 56 times in all.
- A build without the wait for a second site and without recalls gave 195 P1 violations in one round of the first
  scenario, and 8 of P3 in one round of the second.
- One false alarm: a cut-off site correctly read a file saved elsewhere. A save's off-site instance can be at that
  site, so the checker now asks `shotfs where` before the partition.

Not covered: destroyed or restored disks, retirement, the correctness of locks, races for one name, clock drift, power
loss, and peak load.
