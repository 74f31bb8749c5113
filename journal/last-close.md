# Finding the last close and the killed writer

## Problem

Close must commit, and must return the error. But the kernel sends FLUSH for every descriptor, and sends RELEASE
after close has returned. It also flushes the half-written file of a process that was killed.

## Last close, first design

FLUSH committed unless the closer or the opener has another write descriptor of the file, found by statx with
`AT_STATX_DONT_SYNC` on `/proc/PID/fd`. A wrong commit publishes early; a wrong deferral acknowledges a close that
saved nothing. So every doubt commits. In particular, a descriptor is no proof while the file has a second write
handle. Scanning the opener's children was rejected: a descriptor leaked to a long-lived child would keep a finished
frame unsaved.

## Last close by proof

That design was wrong in both directions. A subprocess's FLUSH marked one of two handles as closed; the other then looked
like the only one, took its rival's descriptor for its own, and a close returned with nothing saved. And with a second
handle every FLUSH saved, so `( flock 9; slow > f ) 9>>f` published an empty file. Both have one cause: `st_ino` does not
identify a handle.

| Way to identify it | Verdict |
| --- | --- |
| `pidfd_getfd`, then an ioctl, which carries the handle | Exact, but a mount that is killed while it holds the copy hangs. Not built |
| `O_APPEND` or the offset in `fdinfo` | Both can change, so they prove nothing |
| Count the descriptions of the inode with `kcmp` | Sound, but any handle that cannot be found, or whose RELEASE is queued, voids the proof |
| The same, among the descriptors of one node (`name_to_handle_at`) and access mode | Chosen. An open with `O_TRUNC` has a node of its own, so the usual count is one |

`decideClose` is a pure function of proven facts, and its zero value saves. The hard part was whose descriptor counts. A
copy in an idle child must not delay a finished frame, yet a parent that passes a truncated file to a child and closes it
must not publish the empty file. The two differ only in whether anything has been written, so descendants count until then.

Findings while building it:

- A child that reopens its own standard output with `O_TRUNC` would get a second draft, and its exit would then save the first,
  empty one over it. Letting every truncation join an empty draft would mix the bytes of concurrent writers, so only a
  process that has inherited the draft joins it.
- When a process group is killed, an idle member's FLUSH can come first, and the writer already shows no descriptor. So each
  FLUSH checks all unfinished writers for a kill, not only its caller.
- Discarding after every killed writer would fail the surviving users of a SQLite database, whose pages are in the same draft.
  That is the one exception.
- The model takes one step at a time, and so missed a race that a loaded cluster found. A copy's FLUSH saw no descriptor, because
  the last close had removed it but not yet written its pages, and saved half the file. A saving FLUSH now fetches the dirty pages again.
- The seeded model passed 1,700 rounds on Linux 7.3. Its one failure there was its own: two versions had equal content.

### Cost

Each FLUSH read the caller's whole descriptor table, which made closing n files quadratic. A large table is now indexed for 20
times as long as its scan took. A search checks the indexed numbers and the lowest free ones again, so an old index can
only make a close save early. Three alternating runs on a machine with a load of about 100 on 32 cores:

| | Before | After |
| --- | --- | --- |
| Closing 4,000 unchanged files | 49.6, 51.3, 52.3 s | 1.60, 1.63, 1.43 s |
| The mount's CPU time per save of 100 bytes | 0.94, 0.85, 0.86 ms | 1.20, 1.13, 1.17 ms |
| The same, with relative paths in the scan and no deadline where none is needed | | 1.12, 1.09, 1.12 ms |

The rest is spread over one more request, a read of `status`, and the goroutines of the deadline and of killed callers.

### execve

`execve` sends FLUSH under a lock that `kcmp` and, on Debian's 6.1.187, the links in `/proc/PID/fd` also take. A deadline alone
would stall every subprocess and then save early. `status` never blocks and shows `VmExe: 0 kB` at that moment, so such a
process is read through `fdinfo`. The model then failed twice under QEMU, on 5.10 and 6.1, although it passed on 7.3: the
test for a child of `vfork` compared it with a parent in `execve`, and a descriptor that could not be compared hid those after it.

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

Both gaps are now closed, and sampling and counting are gone. Without `HANDLE_KILLPRIV_V2` the kernel asks for
`security.capability` in every write, so a mount without fanotify declines that capability: 40 to 49 MB/s in 4 KiB calls. To
spare RHEL 9 that cost, fanotify now reports descriptors, which every kernel can: the mount answers the OPEN of an event itself,
and learns the node from it. Until a draft is watched its attributes are not cached, and a second process waits for the
watch. Such writes ran at 677 to 853 MB/s, against 594 to 674 before.

Before Linux 6.6 a direct handle cannot be mapped, so an `O_RDWR` appender uses the page cache, and the mount recovers the appends by
comparing each page with the file. That passed with the feature turned off on 7.3 and added 424 KiB to a file on 6.1: an old
kernel's invalidation does not wait for pages in flight, so a direct append overtook them. It now waits for its offset.
Rename and unlock have no offset to wait for. They wait for the requests that have arrived, because every system call
that waits for the others needs the file's lock, which rename holds.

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

## Running out of inode IDs

A lease has 2^26 IDs: 37 hours at 500 creates a second. Replacing the lease would lose its locks and uploads, and a busy mount
may never be without them. Moving the lease to a new range would refuse the commits in flight. So the client acquires a further
lease for its range alone, and the owner accepts the IDs of any active lease of the same certificate.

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

## Opens that overlap an overwrite

The independent check found two more cases, both also in the release.

- `exec 3>f; echo new > f; exec 3>&-` left an empty file: the earlier draft committed last. Letting every `O_TRUNC` open join the
  earlier draft would fix it, but then a killed writer destroys the other's bytes. Instead a truncating draft, once committed, cancels
  what older drafts had written before its open. One that writes again is still saved whole.
- `flock f true` or `: <>f` published half of another process's overwrite. A read-write handle may have been mapped, and an unlock commits
  every draft, so neither could be skipped in general. They are now skipped only if the handle is younger than another process's
  truncating open and no process has started writing since.
- An appender that wrote again after the truncation brought its earlier lines back. A truncating open now saves the pending appends first.

## Limits that remain

| Limit | Why |
| --- | --- |
| `{ echo header; job & } > f` saves the header, and a truncation is lost if an idle child that inherited it is killed | At the parent's close the kernel shows the same state for a child that will write and for one that never will. Waiting would leave a finished file unsaved for as long as a daemon lives. Not waiting before the first write would publish an empty file for every `job > f`. |
| A killed child's stores to an inherited mapping become current | Writeback names no process, and a store makes no system call. |
| A close saves early when its proof is unavailable or too costly | Close does not wait for RELEASE, so the mount must choose between an early version and a lost save. The bound of 16 write opens is a choice of cost. |
| SQLite's WAL mode works within one mount only | It needs memory that is shared between the processes. |
| `exec 3<>f; echo new > f; printf X >&3` saves the old content with `X` | The last close wins, whole. The two opens have separate page caches so that a killed overwrite destroys nothing. |

## Linux 6.1

One run under QEMU on 6.1.187, without the two slowest subtests: `TestClose`, `TestOverlappingOpens`,
`TestLiveFiles`, `TestSharedFiles`, `TestPosixtest` and `TestPOSIX` pass. `RecordLocksLoseNoUpdate` lost 4 of 224 increments, and
`CloseOfCopyRacesWithLastClose` showed an empty file. The likely cause, not confirmed, is `writeDirtyPages`: that kernel writes back
copies of pages and does not wait for them, and the mount infers from a quiet interval that all have arrived. Not tried: closing a
descriptor of the mount's own, for which the kernel does wait.
