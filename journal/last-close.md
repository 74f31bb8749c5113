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

Appends are committed even after a kill: each is complete, and the log of a crash is the one that people need.

## Attributing failures to a farm task

Comparing the mount's error count before and after a task would blame every task on the machine. `exec` registers
itself by ioctl and becomes a subreaper, and the mount walks a failing request's ancestors. The ioctl needs no socket
or credentials, and the kernel translates the process ID out of a container.
