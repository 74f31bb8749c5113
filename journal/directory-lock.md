# The kernel's directory lock

## Problem

With manifests renamed into the burst directory, publish p99 was 5 to 10 s. The kernel holds a directory's lock for the whole of
RENAME, LINK, UNLINK, MKDIR, SYMLINK and CREATE, and shares it for a first LOOKUP and for each READDIR. A rename waits for a second site,
so one mount made 11 a second in a directory and everything else there queued behind them.

## Roofline

With N = 80 ms, a temporary file and its rename take 2 N, so 48 threads can reach 300 files/s, and 16 threads 16 remote changes per
round trip. What must stay under the lock is FUSE round trips: three for a create (GETATTR, LOOKUP, CREATE). At 40 µs each on an
idle machine that would allow 8,000 creates/s. On a busy virtual machine they took about 0.7 ms each, which allows 500.

## Options

| Option | Outcome |
| --- | --- |
| Return from rename before it is durable | Rejected: it weakens P1 |
| Commit in the first request, then ESTALE and wait | Rejected: the repeated walk can fail after the change took effect, and a remote commit would still hold the lock |
| Stop the caller with ptrace after the reply | Rejected: it fails under a debugger, and a crash of the mount releases a success that is not durable |
| ESTALE first, commit at the end of the repeated walk | Kept. Package `mount/intent` describes it |

Directory renames stay under the lock. Unlocked, the mount would treat its own rename as another mount's and drop the kernel's
entry, and `getcwd` would fail inside it.

## What the model test found

`TestConcurrentNameChangesAreLinearizable` was written first and passed on the locked code. Then:

- `rmdir` returned ENOTEMPTY for an empty directory, because a rename into it was in progress and removing it would have made the
  kernel fail that rename after its commit. Now `rmdir` gives up the lock too and waits. If it has no retry left it returns EBUSY.
- Two unlinks of one unsaved file both succeeded. The client had relied on the kernel to serialize them, and now locks names itself.
- One `rmdir` got ESTALE, in the 15th seed with a changing mode: the repeated request of a canceled intent validated its ancestors again.

The test of appenders during a log rotation failed in 2 of 18 runs with ESTALE. An open can revalidate a missing name twice before it finds a
new file, and its retry survived only one. After the fix, 41 runs met that order 11 times and all passed.

Found by reasoning about the kernel's steps, and closed:

- The kernel reports success without a request if both names of a rename have one inode, which a concurrent rename between its two
  lookups produces. The destination now gets a placeholder node.
- An unlink of a link's source would make the kernel refuse the committed link. The source gets a placeholder too.
- A chmod of the parent must not fail a committed call, and must apply to the next. Making every other permission check wait would
  deadlock, since some hold the lock. So the kernel keeps the old mode for that time and the mount checks write permission.
- A symbolic link that is flipped between the two walks could lead through the parent to another directory.

Left: if another thread looks up the old name of an open file during its rename, `/proc/PID/fd` shows the file as deleted, as it
does after a rename at another mount.

## Each step by itself

`bench names`, two sites 80 ms apart on one 8-vCPU machine, one run each, in files/s:

| | One directory | A directory each | From the parent | Probe beside the first, p50 |
| --- | --- | --- | --- | --- |
| WAN waits unlocked | 98 | 215 | 110 | 211 ms |
| Also one barrier per call, before the lock | 184 | 203 | 197 | 33 ms |

My guess that the WAN wait was the whole convoy was wrong. With only that removed, six sites on one 32-core machine still had a
publish p99 of 7.5, 6.1 and 11.0 s with 12, 4 and 1 mounts, nearly all in the stages `create` and `rename`: each create passed a barrier
in its locked LOOKUP. Moving the barrier to the permission check before the lock left 7.4 and 10.8 s with 4 and 1 mounts. Sampling the
callers' kernel stacks and profiling the mount showed two more causes:

- The close of an empty placeholder looked for children in every thread of its process: 20% of the mount's CPU with 1,000 threads.
  The mount now first checks whether any process has started since the open.
- Three FUSE round trips per create saturate the lock of a busy machine, and a manifest then waits behind the whole backlog three times.
  So the backlog now waits outside the kernel, by suffix (`mount/lockqueue.go`). With two sites and one mount on a loaded machine, one
  run each, the worst publish went from 4.5 s at 35,000 frames/min offered to 2.5 s at 40,000. Timeouts of 50 and 250 ms still let 40
  calls into the kernel's queue, so they became 200 ms and 1 s.

Faster closes also exposed an older defect: a cached index of a descriptor table could miss a descriptor whose open had not yet returned.

## Against 0.1.0

`bench names --calls 5` on the same machine, alternately, three runs each:

| Per second | 0.1.0 | Now |
| --- | --- | --- |
| Write and rename, one directory | 10.1, 10.2, 9.9 | 167, 159, 177 |
| A directory each | 232, 237, 219 | 167, 156, 169 |
| From the parent | 10.5, 10.5, 10.3 | 182, 190, 175 |
| Remote mkdir | 10.8, 10.9, 10.7 | 155, 86, 160 |
| Remote symlink, link and unlink | 10.4 to 10.9 | 139 to 164 |
| Remote O_EXCL and close | 10.6 to 10.9 | 80 to 83 |
| Own link; unlink, p50 in ms | 4.0 to 6.5; 3.5 to 7.3 | 7.6 to 8.2; 6.3 to 6.5 |
| Slowest probe, ms | 8,850 | 425 |

Two rows got worse. Renames that never competed for a lock now pay for a second walk of both paths, which is the likely cause of the
first. I did not find the cause of the slower local link, nor of the slow mkdir run.

On nine machines, the studio mix with 4 mounts per site had a publish p99 of 0.80 s. 0.1.0 ran next, and four of its six sites had not
finished 70 s after the start of the 15 s load, so it has no figure. Neither was repeated. In the slowest 1% of publishes, `create` took
288 ms and `reader` 465 ms with 4 mounts, and 1,719 and 866 ms with 12. The rendering machine was saturated, so the next
measurement needs several per site.
