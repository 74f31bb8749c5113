# Keeping the promises through the kernel's caches

## Problem

The kernel's caches are what makes FUSE fast, and each of them can show an old or a mixed version. A request costs
70 to 140 µs, so a request for each 4 KiB write or each path component is too slow.

## Writes: writeback cache, not passthrough

| Option | 4 KiB writes into a null file system | Verdict |
| --- | --- | --- |
| Write-through | 20 MB/s | Far below the target of 500 MB/s |
| Passthrough to a spool file | 650 MB/s | Needs root and Linux 6.9. The mount does not see which ranges changed, so it cannot stream chunks or reuse unchanged ones. Not built |
| Writeback cache | 650 MB/s | Chosen: works for every user and kernel |

Those figures are from the study before the design. On an idle 8-core VM with 32 GiB, the real mount took a 128 MiB
file in 4 KiB calls at only 105 to 137 MB/s. Raising the mount's share of dirty pages (`max_ratio`) seemed to give six
times that, but only in runs that followed another run. Most of the difference was the VM's first use of its memory:

| Condition, alternating | `max_ratio` 1, the default, MB/s | 20, chosen, MB/s |
| --- | --- | --- |
| After 8 s of idleness | 423, 140 | 152, 226 |
| After another process touched and freed 2 GiB | 474, 552, 514 | 842, 733, 773 |

`read_ahead_kb` and passthrough for reads were not tried: the page cache already gives 90% of the local speed.

The writeback cache had five costs:

- The kernel ignores the size and times in replies. So a node's key is (inode, version, mtime, ctime), and any change
  gives a new node. A file that was just written is therefore read from the client again, not from the page cache.
- A lock must move an open descriptor to a new size. Storing one byte by notification extends it. No notification
  reduces it, so the mount calls truncate(2) on itself through a random name. That rules out the `ro` mount flag.
- Unlock, rename, link and SEEK_HOLE arrive while pages are still dirty. Invalidating the node writes them first.
- An append would arrive as a rewritten page, so `O_APPEND` handles use direct I/O.
- A WRITE names no process. See last-close.md.

Every write open of an existing file gets ESTALE once, to obtain a private node. Converting an unused node in place
would save that walk, but a reader that has looked the node up and not yet opened it would read zeros after `O_TRUNC`,
and two concurrent write opens could end up with separate drafts and lose each other's writes.

## Directories: cached for one second, and verified after the barrier

This was the first design. Delegations now set the timeout (delegations.md), and the verification remains as a fallback.

A long timeout would need every idle mount to poll for changes. With one second, an idle mount sends nothing, and a
busy one looks up each directory once a second. When a barrier reports a changed ancestor, each thread below it gets
ESTALE once. A thread that comes back must have started at a descriptor or working directory, and is served.

That rule was wrong in three ways, each found by running it:

1. **ESTALE from a revalidation restarts nothing.** If the kernel has an expired entry for the file, it drops the
   entry, ignores the error and sends the same LOOKUP again. The mount took that for the restarted walk and served
   the old directory. The first swap tests passed anyway: other traffic on the mount had already discovered the swap.
   A test of chmod exposed it. The two requests are identical, but only a restarted walk checks search permission
   again, which a zero attribute timeout makes visible (`restartProbe`). The swap tests now use an idle mount.
2. **mkdir, mknod, symlink and link do not restart after ESTALE from the lookup of the new name.** The application got
   the error. The mount now recognizes these calls in `/proc/TID/syscall`, answers ENOENT, and returns ESTALE from the
   request that follows.
3. **The state of a retry expired after 10 s.** At 500 creates a second in one directory of one overloaded mount, 44
   overwrites waited longer than that for the directory lock and got a second ESTALE. Blocked time no longer counts.

`stat` and `chdir` of a cached directory send no request, so they could be one second out of date, and a reader that
entered `current` just after a swap read old frames. That needs a zero timeout or a delegation.

A relative write open in a moved directory got ESTALE twice, because its restarted walk looks like the unrestarted walk
of an open with `O_CREAT`. The flags in `/proc/TID/syscall` now tell them apart.

ENOENT used to end a retry, but an open with `O_CREAT` goes on to look the name up under the directory lock. If a log was
rotated and created again in between, the appender got a second ESTALE. Such a retry now survives one ENOENT.

## Reading the kernel's size

The kernel pads a short READ with zeros until it has applied a truncation, and does not say when it has. The mount read
the size through the callers' descriptors in `/proc`, and assumed 100 ms if it saw none. It now calls statx on the node
itself, through a hidden name. Retrieving a sentinel page would need no path, but storing one can overwrite a dirty page.

A process that is killed while it waits for its own FUSE reply never exits, because the waiting thread keeps `/dev/fuse`
open. So such calls run on a thread with its own descriptor table.

## Renames outside the directory lock: built and removed

A rename must be durable when it returns, and the kernel holds the directory lock from the lookups to the reply. That
allows one rename per WAN round trip. Nothing follows the reply outside the lock, and the waiting renames are invisible,
so they cannot be batched. But ESTALE makes the kernel unlock and repeat the call, and the repeated path walks send
requests with no lock held. From `a0e5f9a` to `eea2fa0` the mount renamed there, and answered the second pass from memory.

`bench deliver --mounts 1 --rate 1000 --publish-rate 90 --duration 4s` offers 30 renames a second to each of three mounts.
In one run each on a quiet machine, publish p99 was 11.9 s under the lock and 0.40 s outside it. But a review found that:

1. The kernel can refuse the second pass after the commit. If a consumer removed the destination directory or made it
   read-only during the wait, a rename that took effect returned ENOENT or EACCES.
2. Nothing tells the mount of that refusal, and a loop's next call has the same registers. That call was taken for the
   second pass: it **returned success and did nothing**, in 8 of 8 trials.
3. A killed caller left state that made `rmdir` fail with ENOTEMPTY.

A repair tracked the exact sequence of requests, deferred `rmdir` too, and gave both names one inode to skip the
permission check. It passed those three cases and then failed two other tests with ENOENT. The design rests on guessing
which call a request belongs to, with a wrong answer as the cost of a wrong guess, so the lock stays. The cases remain
as `TestCommittedRenameSucceedsAfterItsDestinationChanges`.

Two older guesses were then narrowed. ENOENT stands in for ESTALE only if the name occurs once in the call's paths,
unlike in `mkdir a/a`. A node reports size zero only to a thread that is seen in an open with `O_TRUNC`.
