# Finding the last close and the killed writer

## Problem

Close must commit, and must return the error. But the kernel sends FLUSH for every descriptor, and sends RELEASE
after close has returned. It also flushes the half-written file of a process that was killed.

## Last close

FLUSH commits unless the closer or the opener has another write descriptor of the file, found by statx with
`AT_STATX_DONT_SYNC` on `/proc/PID/fd`. A wrong commit publishes early; a wrong deferral acknowledges a close that
saved nothing. So every doubt commits. In particular, a descriptor is no proof while the file has a second write
handle. Scanning the opener's children was rejected: a descriptor leaked to a long-lived child would keep a finished
frame unsaved.

## Killed writers

`PF_SIGNALED` was the plan. But when one thread calls exit, the kernel ends the others with SIGKILL, and any of them
may be the one that closes the files; a normal exit would then lose its output. The mount reads the exit code in
`/proc/TID/stat` instead. `KilledWriterWithThreads` tests both abort and exit from a thread that is not the leader.

A killed process may merely have inherited the descriptor, like the workers of a terminated pool. Discarding on every
kill would lose the parent's file. Discarding only when the opener is killed would publish half of
`{ header; renderer; } > frame`. So the mount must know who wrote, and writes from the page cache do not say. The
kernel does read `security.capability` in the writer's context, once after each attribute refresh. That samples
writers: every 20 ms, and at each of the 16 writes after a deferred FLUSH.

A forked child that wrote between two samples was missed, and its parent's close saved half a file. Sampling every write
would cost two requests each. Suspecting every killed child that has written anything would discard the files of a
parent that terminates its worker pool. So the mount counts: if the file grew by more than all sampled writers wrote
(`wchar` in `/proc/PID/io`), someone else wrote it. That still misses such a child if it overwrote in place, or if the
sampled writers wrote as much elsewhere.

Counting could not close that gap, and every rule that suspects more children discards the log of a script that
terminates a worker pool. fanotify does (`a0e5f9a`): the kernel merges unread events by process and file, so the mount reads
them only when it needs them. A watch costs three requests and a thread, so it starts at a file's second write. Events
with descriptors would work on older kernels, but reading them opens the file; events with file handles need Linux 6.8
on FUSE. Sampling remains for older kernels and for other users, and now covers the first 16 writes too.
Two gaps therefore stay. Watching from the open would see a child whose only write overlaps the file's first, but would
add the watch's cost to every manifest. Without fanotify, only a request per write names every writer: about 20 MB/s.

Appends are committed even after a kill: each is complete, and the log of a crash is the one that people need.

## Callers that cannot be inspected

Without `/proc`, a FLUSH may or may not be the last. Committing keeps P1 and publishes the empty file of a shell
redirect; waiting for RELEASE keeps P7 and acknowledges a close that saved nothing. The mount silently chose the first.
It now refuses the write open, unless `--allow-uninspected-writers` accepts that cost.

| Case | What the mount can read | Result |
| --- | --- | --- |
| Caller in a nested PID namespace, or another user of a root mount | Everything | Unaffected |
| Caller outside the mount's PID namespace | Nothing | Refused |
| No `CAP_SYS_PTRACE`; caller of another user, or non-dumpable | Flags, but neither descriptors nor the exit code | Refused. If it became so after the open, `PF_SIGNALED` on the first thread shows a kill |
| `/proc` of another PID namespace | The wrong processes | The mount does not start |
| A user's mount under Yama 1 and `hidepid=2` (Linux 6.1 in QEMU) | All but `syscall` and `mem` | Closes and kills work. `mkdir` in a moved directory gave ESTALE, so such a mount now lets the kernel cache no entry |

## Attributing failures to a farm task

Comparing the mount's error count before and after a task would blame every task on the machine. `exec` registers
itself by ioctl and becomes a subreaper, and the mount walks a failing request's ancestors. The ioctl needs no socket
or credentials, and the kernel translates the process ID out of a container.

## Restarting over a stale mount

A restart detached the dead mount and then mounted. For up to 97 ms in between, the path was a local directory: a task that saved
every 10 ms across 20 restarts left 12 of 56 successful saves there, hidden by the new mount.

| Option | Verdict |
| --- | --- |
| Make the local directory immutable | No lost save in 60, but readers still get ENOENT |
| `MOVE_MOUNT_BENEATH`, then detach | Not built: it needs Linux 6.5 |
| Mount over the stale mount, and detach both at the end | Chosen (a40275a): no exposure in 24 restarts, and at most two mounts are stacked |

`fusermount3` must be able to stat the mount point, so a user's mount still detaches first.

A symbolic link to a stale mount could not be resolved, because `filepath.EvalSymlinks` stats its target. An open with
`O_PATH` sends no request, and `/proc` then names the real path (68d8555).
