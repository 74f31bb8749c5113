# The cost of a save in the mount

At 190,000 tiny files a minute the mounts used 12 cores. One mount also saturated the kernel's directory lock, which a
create holds across GETATTR, LOOKUP with its barrier, and CREATE. A profile showed context switches at 20%, the runtime's
monitor thread at 13%, the scheduler at 10% and `/proc` at 15%. A save is 8 FUSE requests.

## Each change

Variants ran at the same time as mounts of one cluster, each with 16 processes saving 100-byte files for 8 s. The host took
28 to 39% of the CPU time, so only the ratios and the counts mean anything. Three runs:

| Variant | CPU time per file, relative | Context switches per file |
| --- | --- | --- |
| `53dea24` | 1 | 24, 25, 28 |
| With the commit's own barrier | 1.09, 1.10, 1.09 | 29, 29, 32 |
| With a goroutine for each call's first attempt | 1.02, 1.01, 1.06 | 25, 25, 27 |
| Without `CAP_SYS_NICE` | 0.98, 0.95, 1.00 | 25, 25, 27 |
| `3346e8a`: before these, fewer reads of `/proc`, and direct streams | 1.34, 1.31, 1.36 | 35, 34, 37 |
| The same without `CAP_SYS_NICE` | 1.60, 1.48, 1.61 | 57, 50, 56 |

- **The commit's barrier** only fetched the path and the base version. Within 0.25 s of the open, the open's are used; the
  owner refuses the commit if they are outdated.
- **`/proc/PID/io`** was 7% of the profile, because it sums over all threads. A mount with fanotify no longer reads it. A close
  reads `status` only if the descriptor table is empty. The scan of that table remains, at 7 to 10%: `dup2` can replace any
  descriptor, so none can be skipped.
- **The monitor's timer slack** is set without privileges on all threads, and then reset on those that run goroutines.
  A few keep it, as do the threads that the monitor starts.

## Whole runs

`bench deliver` with six sites on tmpfs, on a quiet 32-core machine, alternating. The later commit also has changes to
the meta nodes and the transport.

| Flags | `a561ccf` | `eea2fa0` |
| --- | --- | --- |
| `--mounts 1 --duration 5s`, frames/min of 40,000 | 24,003; 30,947; 30,393 | 35,785; 37,929; 35,972 |
| Save p99 in those runs, s | 4.3; 1.5; 1.6 | 0.67; 0.28; 0.63 |
| `--duration 6s` without `CAP_SYS_NICE`, cores in mounts | 7.4 | 4.7 |
| `--rate 400000 --frame-size 100 --mounts 32 --duration 4s` | 166,396/min; 4.2 ms per file in mounts | 223,307/min; 3.2 ms |

400,000 a minute would need 21 cores for the mounts alone.

## Not kept

One run each, measured like the first table:

| Prototype | CPU time | Switches | Why not |
| --- | --- | --- | --- |
| None | 1 | 30 | |
| 3 reader threads instead of 17 | 0.97 | 30 | No gain |
| `/dev/fuse` read through the runtime's poller | 0.96 | 30 | Each handoff wakes a second thread |
| The same, answering short requests without a handoff | 0.88 | 25 | A WRITE can block, and would stop all requests |
| The poller with `GOMAXPROCS` 2; with 1 | 0.81; 0.71 | 22; 15 | Large files need several cores |
| 10 ms of timer slack | 0.89 | 23 | Threads that inherit it would fire timers 10 ms late |

Two ways to take the barrier out of the directory lock were rejected on paper. Answering the LOOKUP of a create with a
placeholder moves it to OPEN, but skips the kernel's permission check on the directory. Passing it in a walk repeated
after ESTALE puts as many requests under the lock as it saves.

## Small machines

On 8 cores, mounts had come to use a third more CPU time than at 8c0a23f ([overload.md](overload.md)). We expected `/proc`, but by b57aa8a `ReadCall` was
3.4% of their profile and the inspection at close 1.2%. Reading and answering FUSE requests was two fifths of the growth: in a changing directory each permission
check is now a GETATTR. Per frame, with its readers, mounts made 84 reads and 56 writes in place of 51 and 36. Those requests remain, since a directory's
attributes would otherwise be stale.

The larger cost was absent from Go's profiles. With 16 processors or fewer the monitor thread kept its timer slack, and with 8 it used a third of a mount's CPU time.
A mount on such a machine now adds 17 processors for its blocked readers, which lets it set the slack. A CPU quota or `GOMAXPROCS` turns that off.

Three sites with 4 mounts each shared 8 quiet vCPUs on tmpfs, under `bench deliver --mix plain --rate 20000 --publish-rate 10 --lookup-rate 500 --duration 10s`.
Runs alternate, and each achieved 19,500 frames/min.

| Build | Cores in mounts | Publish over the floor, p50; p99, ms | Close over the floor, p99, ms |
| --- | --- | --- | --- |
| 8c0a23f | 1.8, 1.6, 1.6 | 70, 32, 30; 189, 56, 55 | 242, 42, 37 |
| Without the processors (`GOMAXPROCS=8`) | 2.0, 1.9, 2.0 | 50, 41, 51; 121, 91, 134 | 55, 42, 54 |
| With them | 1.6, 1.6, 1.7 | 41, 39, 47; 82, 95, 123 | 51, 50, 58 |

The mounts' CPU time is back at the release's. **Publishing is still slower** in two of three pairs, and meta nodes use 2.3 to 2.5 cores in place of 2.1.

At 3,000 frames/min, with all variants at once on 16 cores of a shared machine, two runs gave:

| Variant | CPU time per frame in mounts, ms | Context switches per frame |
| --- | --- | --- |
| 8c0a23f | 11.3, 11.0 | 305, 302 |
| Before | 13.7, 13.1 | 333, 334 |
| Lock slots released without a timer's goroutine; not kept | 13.9, 12.9 | 337, 325 |
| That, and the added processors | 11.1, 10.3 | 199, 194 |

## An index that hid a descriptor

Under load, `CloseOfCopyRacesWithLastClose` failed in 12 of 36 runs, with and without the added processors: another mount read an empty file. By the code, a scan of a large table
can list its numbers before a file's descriptor is installed, and then find a copy under a reused number. That index seemed to know the file, so closing the copy saved it.
No index is now used that began within a second of the open, and 18 of 18 runs passed. In return, a process with over 128 descriptors pays a whole scan for each close in that second.
