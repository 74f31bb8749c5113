# The cost of a message

A meta node made 3.4 context switches for each message that it wrote, and used 230 µs. gRPC hands a message to a writer
goroutine and, at the other end, from a reader goroutine. Each handoff wakes a second thread, and the first system call
after an idle period wakes the runtime's monitor thread too.

On the six-site machine each switch also waits 0.35 ms in a run queue, so hops decide latency as well as CPU time. A mount
without a delegation passes 4 barriers to write a manifest two directories deep and 9 to rename it; its reader passes 3 or 4.

## Each change alone

`bench deliver --mounts 8 --duration 8s` at 40,000 frames/min: three sites on tmpfs, on 16 cores of an idle 32-vCPU machine,
with another variant on the other 16. Each variant switches one thing in a build of about `3dea83e`, and ran twice. The machine
became 5% faster during the series, so differences below 0.15 cores show only in the counts. Its very first run, on untouched
memory, had 257 ms over the floor and is left out.

| Variant | Meta cores | Meta switches, writes; thousands a second | Volume cores | p99 over the floor, ms: publish | close |
| --- | --- | --- | --- | --- | --- |
| All changes | 4.16, 4.05, 3.93 | 46, 19.8 | 3.55, 3.53, 3.44 | 58, 46, 45 | 46, 41, 38 |
| Without 1 | 4.41, 4.46 | 55, 19.3 | 3.43, 3.42 | 115, 63 | 57, 40 |
| Without 2 | 4.25, 4.26 | 54, 20.5 | 3.46, 3.42 | 84, 61 | 60, 42 |
| Without 3 | 4.13, 3.89 | 48, 19.6 | 3.66, 3.51 | 57, 42 | 45, 39 |
| Without 4 | 4.19, 4.00 | 47, 21.0 | 3.54, 3.40 | 59, 44 | 44, 41 |
| Without 5 | 3.69, 3.52 | 40, 17.1 | 3.58, 3.48 | 58, 43 | 51, 46 |

1. **Direct connections** (`0d6fbde`). A busy Raft, lookup or delegation stream moves to its own TLS connection, which its own
   goroutines read and write. It also saves the mounts 0.2 cores. Replacing gRPC for these streams outright would have cost
   each of 3,400 idle clients a second connection, and a handshake after each slow answer.
2. **Raw system calls** on sockets, which do not wake the monitor thread (`0d6fbde`).
3. **One system call per TLS write** (`0d6fbde`). Volumes make 10,300 writes a second instead of 22,800. We expected far more
   than the 0.11 cores that this saves against the run beside it: a write that wakes nobody is cheap.
4. **A follower does not acknowledge a commit index** (`0d6fbde`).
5. **Batches by who waits** (`625b05d`). All batches were 10 ms apart, so a close waited for two. A site's two nearest peers now
   import after 3 ms, and the others after 25 ms and without acknowledging. This buys 5 ms of close for 0.4 cores. Three
   sites have no others, so the saving there was not measured.

Three more ran side by side with their absence: two sites at 6,000 frames/min, on the disk of a busy machine, once.

| Variant | Mean time of a chunk's save, over an 80 ms floor | Volume cores | Calls for a grant a second |
| --- | --- | --- | --- |
| All changes | 24.9 ms | 1.02 | 34 |
| With a [second sync](chunk-store.md#one-sync) per group | 27.0 ms | 1.17 | 34 |
| A small chunk waits for its own bandwidth grant (before `6dff98c`) | 28.2 ms | 1.05 | 101 |
| A small chunk waits for the volume's request (before `6dff98c`) | 28.9 ms | 1.03 | 34 |

Replicas also flush their logs and states at different sizes now (`1615d13`). All 18 wrote their tables in the same moment
before, which is a suspect for the worse p99 of long runs. That change was not measured alone.

## Failures

| Attempt | Result | Why it is not kept |
| --- | --- | --- |
| One Raft append per pass of the replication engine | 4.14 and 3.91 cores, beside 4.16 and 3.93 | No gain; removed in `6dbbf0d` |
| No barrier in a renewal that follows one | The same number of barriers | No gain; removed in `6dbbf0d` |
| Delegations from 12 uses a second instead of 60 | 8% fewer requests and the same CPU time, in one run of two sites | More renewals at the leader of a large site |
| `GOMAXPROCS` of 2, or 1, in the servers | 15%, or 25%, less CPU time on tmpfs | A sync holds one of the processors. With 2, on a busy disk, close p99 was 1,110 ms over the floor beside 438 |
| Transparent huge pages for the heap | 7% less CPU time | 3% less to 16% more on a busy machine |
| `SCHED_BATCH` for every process | 5 to 12% less CPU time | A mount would wait behind a renderer. For the servers alone it saved 2% |
| Priority, or short time slices, for meta nodes and the emulator | No change | |
| Replica leases instead of barriers; estimated by skipping the barrier | 0.6 cores and 6 to 10 ms per publish | Too little for making every read depend on clocks |

## What remains

An idle follower still wakes about 480 times a second (610 before), for ticks, heartbeats and health messages. Its CPU time
did not fall, and longer intervals would lengthen failover.
