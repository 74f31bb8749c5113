# The main job on 1,000 machines

## Why a driver

The run on 306 machines ([many-clients.md](many-clients.md)) was started by hand, step by step. One phase missed its start, and the machines were
given back before three audits had ended. `test/fleet` runs a whole plan from one command per machine. Servers stay up until they are stopped,
an audit starts once every recorder has left a marker in the file system, and the report fails if a result or an audit is missing.

## Rehearsals

Each had 54 virtual machines in three sites, 80 to 250 ms apart, with 3 voters per site and the full 40,000 frames a minute. Each row is one run. They differ
in code, mounts and cores, so they isolate no change's gain.

| Code | Mounts, clients per site | Publish p99 | The slowest 1% | Other findings |
| --- | --- | --- | --- | --- |
| 6d0f882 | 8, 3,400 | Over 60 s; 8,700 frames a minute | 98% in the publisher's create and rename, behind the kernel's directory lock | **P7 was broken:** one reader got half a file, another an empty one. For the first, the exec of an unrelated child raced with the last close, which `TestLastClose` now reproduces |
| 9f61a78, with the [relays](leader-relays.md) | 32, 1,200 | 8.4 s, from 7 of 8 workers | 95% the same | `ls -l` passed a barrier per entry and took 158 s. That also failed other sites' verification, which waited for that worker |
| With changes outside the lock and one barrier per path | 64, 1,200 | 0.68 s; 0.67 s with 9 mounts per site paused; 2.6 s with faults, from 5 of 8 workers | With faults, 13 of 14 began while a leader was slowed. The other took 8.8 s, 8.2 s of it in its mount, just after a voter of its site was erased | `ls -l` still took 200 s, because early lookups bypassed a scan's delegations. The audits found a dangling name, which matches a relative symbolic link that the workload had moved |

The first rehearsal was badly sized: it gave each mount 18 times the frames that the large run does. The third was not clean either. Its two
other findings were fixed, and the first of them checked on one machine, but there was no fourth rehearsal.

Clocks drifted by up to 12 ms in 5 minutes, so stepping them once was not enough. Stepped every 15 s, they stayed within 3 ms of their reference.

## The large run

[docs/scaling.md](../docs/scaling.md#clients-and-machines) has its machines and figures. It ran once, and the release did not run beside it, so it shows no change's gain.
Stages are in ms, as means along the path to the slowest reader. Admission never exceeded 1.

| Publishes | Total | Create | Rename | Replication | Recall | Raft | WAN | Import queue | Import | Reader |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy, all | 453 | 31 | 80 | 135 | 5 | 21 | 138 | 5 | 11 | 27 |
| Healthy, slowest 12 | 869 | 152 | 325 | 128 | 5 | 48 | 113 | 11 | 26 | 60 |
| Paused mounts, slowest 8 | 1,038 | 63 | 330 | 181 | 7 | 41 | 126 | 27 | 59 | 203 |
| Many lookups, slowest 4 | 929 | 111 | 197 | 281 | 12 | 25 | 136 | 8 | 54 | 106 |
| Faults, slowest 24 | 2,071 | 253 | 850 | 310 | 14 | 124 | 171 | 61 | 187 | 102 |

**The distance to the floor** is 190 ms at the median. The two mounts take 138 of the mean, where one lookup takes 14. The rename's 80 is the largest part.

**Healthy.** Seven of the twelve began in the load's last second, at all six sites. They were still running when 19,530 clients closed their
leases at once and the final verification began. Which of those two delayed them is not known. Without that second, p99 is 723 ms. The other five
spent 410 to 670 ms in the publisher's create and rename, four of them at `lon`, whose one-core machines also render. None of those machines ran `ls -l`. The spans end at the mount's
boundary, so they cannot tell the kernel's lock from a busy core.

**Paused mounts.** Seven of the eight also began in the last second; without it, p99 is 757 ms, 5% above healthy. Recalls took 5 ms of the mean, as without
pauses, although a file that the paused mounts kept looking up was saved every second. The wait behind another record's recall counts as import queue, which rose from 5 to 8 ms.

**Faults.**

| Seconds | Main faults | Publishes | p99 | Worst |
| --- | --- | --- | --- | --- |
| 0 to 27 | Six leaders killed | 536 | 961 | 1,218 |
| 27 to 53 | Six leaders paused | 522 | 1,420 | 1,686 |
| 53 to 77 | Voters paused and erased | 476 | 1,150 | 1,377 |
| 77 to 97 | A voter of each site slowed | 400 | 2,373 | 2,696 |
| 104 to 112 | 18 machines destroyed, two leaders among them | 162 | 1,511 | 1,551 |

The slowed voter was the leader at `mtl` and at `mum`, and 23 of the slowest 24 were published there meanwhile. It stopped for 80 ms in every 100, which is too short
for an election, and every barrier and commit of a publish waited for it. The other began as `lon`'s leader was paused. Without seconds 77 to 97, p99 is 1,313 ms.

The third rehearsal had shown this cause. A leader could pass its role on when it misses ticks, as it does for a slow disk. That was not built: under overload the leader
is always the starved node, and the role would circulate. Killed leaders lost spans, which left 34 ms of this phase's mean unexplained, but none of its slowest 24.

**Lookups.** At 195,000 a second, the replica and the client machines that were examined were 50 to 70% busy, the tunnel included. No profile was taken, so the cause of the 310 ms is open.

**Flaws of the measurement.** Audits took 34 to 79 s on one core, so those of one phase overlapped the next. Outputs were copied from two sites during the
first 15 s of the faults. Each worker rendered few whole shots, so there were only 18 shot deliveries and 6 re-renders.
