# The figures of the first large runs

These were measured up to release 0.1.0. [many-clients.md](many-clients.md) explains them, and [thousand-machines.md](thousand-machines.md) supersedes them.

## Clients and machines

These runs used about 300 virtual machines in six sites, 80 to 250 ms apart, without a bucket. The network is a user-space
tunnel with a round trip of 2 to 5 ms inside a site. It takes almost as much CPU as shotfs, and the hosts took up to 25% more.
**1,000 machines were not tried.** The two clusters differ in both code and size.

| Cluster | Each site's 5 voters | Read replicas and volumes | Client machines, with 5 kernel mounts each |
| --- | --- | --- | --- |
| A: 297 to 307 machines, code before 876fdf5 | 3 to 6 cores | 3 or 4, and 4 to 8, of 3 to 6 cores | 38 of 1 core; 2 cores at `lon` |
| B: 306 machines, 9f41a50 | 3 cores; 4 at `lon` | 2 and 4, twice that at `lon`, of 2 cores | 37, almost all of 1 core; 3 cores at `lon` |

    shotfs bench deliver --config FILE --site lon=MOUNT... --worker INDEX --workers 38 --start SECONDS --output DIR
    shotfs bench clients --name CERTIFICATE ...   # the same flags, at the same time
    shotfs bench merge DIR...                     # once per workload, over every machine's output

`deliver` offered 40,000 frames of 100 KB a minute and saved all of them. Each client, with its own connections and
lease, made 5 lookups and 0.1 reads a second. No run had a wrong read.

| Cluster | Clients (1,110 to 1,140 are kernel mounts) | Publish p50 | Publish p99 of each run (target 1 s) | Lookup p99 |
| --- | --- | --- | --- | --- |
| A | 1,140 | 0.41 s | 0.79 s | |
| A | 20,400 | 0.48 to 0.55 s | 1.06, 1.08, 1.17\*, 1.03\* s: missed | 79 to 86 ms |
| A | 20,400, with faults | 0.54 to 0.63 s | 2.58, 2.08\*, 1.94 s; the worst took 3.3 s | 190 to 281 ms |
| B | 20,400, for 30 s, after the faults and beside their audits | 0.47 s | 1.44 s: missed. 13 of 592 took over 1 s, the worst 3.1 s | 118 ms |
| B | 20,400, with faults | 0.90 s | 4.2 s; the worst took 6.0 s | 551 ms |

\* Without the results of 2 of the 228 client machines.

B's code is not slower than A's. On one 32-core machine, with three sites at peak and 3,400 clients at one, three alternating runs
gave a publish p99 of 5.41, 0.58 and 2.95 s for A's code (99e40ce), and 0.42, 0.42 and 0.69 s for B's with the
replica selection described below. [The journal](many-clients.md#a-regression-that-was-not-one) has two heavier loads.

A leader of 3,400 clients uses 1 to 1.5 cores and 350 to 650 MB. Only writers and holders of delegations stay connected to it.

**Faults at peak.** Within 55 s on cluster B, every site had one leader, one volume and one mount killed, and one of each
paused for 5 to 10 s. A voter and a volume lost power, and another of each was destroyed. Then one client machine of every
site lost power, and another was destroyed. `bench faults record` ran on all 234 client machines; the 12 that failed ran only that.
No operation of `deliver` or `clients` failed.

| Recording | History check, with 20 ms of clock uncertainty |
| --- | --- |
| Seconds 0 to 35: kills, pauses and the loss of servers | No violation in 72,000 operations |
| Seconds 35 to 55: the loss of client machines | No violation in 42,000 operations. Twelve histories are incomplete, which disables the checks of lock linearizability and of unexplained EEXIST |

Three sites completed the final audit of every file. The other three had read 73 to 94% of them when the run ended.

On cluster A, after `lon` lost its leader, its lookup p99 was under 100 ms again within 2 s in five cases of six, and within
6 s in the other. Its other sites, and all of cluster B, exceeded 100 ms before the faults too.

**Lookups of one site.** `bench clients --lookup-rate 60` for 10 s and `--lookup-rate 250` for 3 s, with 3,400 clients of 8
threads at `lon` of cluster A, without writes. Each figure is one run. The peak rate counts the time until the last lookup ended.

| Read replicas besides 5 voters | p50 / p99 at 204,000 lookups/s | Peak lookups/s (target 200,000) |
| --- | --- | --- |
| 0 | 65 / 464 ms | 227,000 |
| 4 | 54 / 457 ms | 252,000 |
| 8 | 45 / 337 ms | 260,000 |
| 16 | 44 / 358 ms | 302,000 |

Five times the serving nodes give only a third more. The 76 cores of the clients are the likely limit. With each meta node
pinned to one core of a 32-core machine, 3 voters and 3,400 clients, 2 read replicas gave 135,000 lookups/s and 6 gave
229,000 (`--lookup-rate 200 --read-rate 0`, one run each). The leader serves none, so that is 85% of linear.

**Lookups during the peak of writes.** Each client has two meta nodes other than the leader to choose from. If its reads take over
20 ms, it compares them about every 8 s, and moves if the other is twice as fast. Below, `bench clients --lookup-rate 60` offers 204,000
lookups/s from 3,400 clients, beside `bench deliver --publish-rate 40` at 40,000 frames/min, for 30 s. It is one 32-core machine without other load,
on tmpfs, with two sites 80 ms apart. A site has 3 voters and 2 read replicas, pinned with `taskset`. Each cell has three runs; no operation failed.

| Cores of the site's meta nodes | Mounts per site | Lookups/s (target 200,000) | Lookup p99 | Frames/min | Publish p99 (target 1 s) |
| --- | --- | --- | --- | --- | --- |
| 11, shared | 10 | 202,000, 203,000, 203,000 | 1.8, 1.4, 1.3 s | 39,700 each | 0.36, 0.34, 0.32 s |
| 1 for the leader; the others share 8 | 12 | 203,000, 203,000, 204,000 | 1.6, 1.5, 1.8 s | 39,500, 39,700, 39,700 | 0.62, 0.47, 0.55 s |
| 1 for the leader; 3, 3, 1 and 1 | 4 | 193,000, 203,000, 195,000 | 6.2, 2.9, 4.5 s | 30,200, 31,500, 35,400 | 16, 14, 2.9 s: missed |

At this rate the meta nodes use 8 to 10 cores and the clients 8 to 9, so lookups queue: their p50 is 0.1 to 0.3 s. With three
sites the machine is too small, and served at most 184,000. On separate machines the target is not shown. Cluster B, whose clients did not yet
move, served 97,000 at `lon` with a p99 of 10 s and 94 timeouts, and its publish p99 rose to 3.8 s.

On a replica with over 250 requests a second, a lookup waits up to 4 ms to share a barrier, unless it follows its
client's previous one within 8 ms.

The first bottleneck beyond these runs is the leader. A busy kernel mount renews its delegations there ten times a second,
and it admits 640 such mounts. The others pay one barrier per path component. The most measured is 190 per site.

## 1,002 processes on one machine

**This is one 32-core machine, and no test of 1,000 machines.** `GOMAXPROCS=2 shotfs dev up --mounts 152` ran the six-site topology on tmpfs, with
5 voters, 2 read replicas and 8 volumes per site. Each of the 90 servers and 912 kernel mounts has its own process, certificate, sockets and directory.
The cluster starts in 8 to 14 s, and idles on 5 cores and 14 GB. `bench deliver` used 906 mounts. With faults, every site had a volume,
a mount and its leader killed and restarted within 20 s.

| Frames/min offered | Achieved | Publish p99 of each run | History check |
| --- | --- | --- | --- |
| 10,000, for 10 s | 9,750 or more | 0.81, 0.78, 0.77 s | |
| 4,000, with 18 faults | 3,960 or more | 1.55, 1.75, 0.83 s; the worst took 2.0 s | No violation on 96 recorded mounts, with all six audits |
| 20,000, then 40,000, for 10 s each\* | 11,500 and 17,400 | 9.4 and 12 s: missed. No failure or wrong read | |
| 2,000, with `bench faults record` on all 912 mounts and faults\* | Not completed | | **Failed:** 1,257 operations broke a promise of availability |

\* One run, on a second machine of the same size, on which the idle cluster took 11 cores.

In the last row, 912 recorders each began 15 activities in the same instant, which overloaded the machine. Sites lost their leaders and each other, and closes
and reads returned EIO after about 40 s. The incomplete histories show no wrong data. Recovery and durability were not checked, because the run ended early.
