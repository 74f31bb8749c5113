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
