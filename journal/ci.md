# The time and the failures of CI

`.ci/run` took 21 minutes on an idle machine of 32 cores, and three of six runs failed, each in one or two of its scripts.
A failed script left no server logs, and the check for crashes looked in a directory that had no cluster.

## Where the time goes

Measured on 5 cores of that machine, which the tests kept about 90% busy. CPU time includes every process of a test's clusters:
a supervisor adopts and reaps the detached servers (`PR_SET_CHILD_SUBREAPER`).

| Stage | Jobs | Sum of wall time | CPU time |
| --- | --- | --- | --- |
| Build, with the dependencies partly cached | | | 1,250 s |
| Packages without the race detector | 2 | | 253 s |
| Packages with the race detector | 121 | 683 s | 631 s |
| Cluster tests | 167 | 5,502 s | 4,955 s |
| Scripts, in two samples | 510 | 13,500 s | 9,400 s |

**The guess that scripts mostly wait was wrong.** The median of 207 scripts took 17.6 s and used 11.7 s of CPU. An idle cluster of three sites
uses about 0.5 cores, and its start and stop about 7 CPU seconds. Six scripts saturated five cores. So the run is bound by CPU: 15,300 CPU seconds are 8 minutes
on 32 cores that are never idle, and about 9.5 at 85% (computed), plus the build and the linters.
The serial stages used about 12 cores on average (computed). `export_without_key_tears_files` (671 CPU s) and
`deep_tree_blocks_stream_permanently` (407) are the most expensive jobs.

## Scheduling

| Option | Result |
| --- | --- |
| A fixed number of jobs at once | Weights range from under 0.1 to 2.7 cores even on five cores, so any number is too low or too high |
| Weights alone | A weight measured under load is too low, which raises the next run's load. Forty long, light jobs would also start their clusters in the same second |
| Weights, the measured load, and a pause after each start (chosen) | With a limit of 90% and one guessed weight for all jobs, 290 Go jobs used 4.4 of 5 cores. With 98%, 303 scripts used 4.3, and none failed |
| The lowest priority for work without time bounds | Removed. The namespace's tests took 820 s for 105 s of CPU, and would have ended the run |
| Cores reserved by affinity for time bounds (chosen) | The only failures from load were two tests of the history checker, below |
| Builds beside the tests | Rejected: with `kernel.sched_autogroup_enabled`, each detached server has as much right to the CPU as the whole compiler. Beside six scripts, 65 CPU seconds of `go vet` took 171 s. Builds can use every core safely, so they run first |

Each job has its own session for the same reason. Jobs also wait for process IDs: a cluster has about 400 threads, and `kernel.pid_max` is 32,768.
Each script used to get a copy of the 110 MB binary for each release that it needs. It now gets hard links.

## Runs on 32 cores

During the first three, the machine's host withheld CPU time, and a few cores also ran other work. The share is of all cores, on average.

| Run | Withheld | Result | Time | Cores used after the build |
| --- | --- | --- | --- | --- |
| A limit of 90%, clusters on disk, and a large deletion on that disk | 46 to 65% in samples | Stopped. `TestRollingUpgradeUnderLoad` had failed: over 1,000 threads were runnable, up to 300 waited for the disk, and a site had no leader | | |
| A limit of 80%, less the withheld share; clusters in memory | 28% | 1,508 passed | 1,201 s | 17.3 |
| The same, with the costs of that run, and the fault tests on disk | 13% | 1,508 passed | 1,044 s | 16.7 |
| 937 jobs, with cold caches for the linters; 574599d9 | Not sampled | [One failed](bugs/scanner_test_shares_descriptor_table.md) of 1,787 | 1,082 s | 20.4 |
| The same with warm caches; a4c31036 | Not sampled | 1,787 passed | 913 s | 18.7 |

`make test-quick` took 148 s, its build included, with the same host.

**The target of 12 minutes is missed.** The third run needed 16,300 CPU seconds after a build of 66 s, and the last as many, so 12 minutes need 25 cores in use throughout. The budgets allow 22, before
the withheld share, because a third of the cores are reserved for time bounds and filled to half. A higher limit trades that slack for time, and the first run shows what its loss costs.
The remaining lever is CPU time: the scripts use 9,900 s of it.

## A cheaper cluster

A profile of a script that only starts a cluster, saves a file and stops it has no peak: system calls 29%, page faults 14%, the Go scheduler 14%,
TLS handshakes 10%, package initialization 9%. Nothing was changed.

Sharing clusters between the 170 scripts without faults would save at most 170 × 7 = 1,200 CPU seconds, or 40 s of a run (computed).
Many of them apply a policy or need their own topology, and each would have to be shown to fail on the commit before its fix. It was not built.

## Failures found

- **The race detector crashed** in the tests of the load generator, in `timer.maybeRunChan`. Under `testing/synctest`, all expired timers of a bubble run on one
  race context, and `core.Sleep` with a duration of zero let two goroutines use it at once. Eight goroutines that only do that failed 10 of 10 runs, and 0 of 10
  once such a sleep started no timer. Other code that receives from an already expired timer in two goroutines can still meet this.
- **Two tests of the history checker failed** while four of them shared five saturated cores with other jobs: calls at a cut-off site took 11.1 s against
  a bound of 10 s, and a catch-up outlasted its allowance. They now run on the reserved cores. With only each other
  beside them both passed, and used 3.0 and 1.9 cores, where the saturated run had measured 1.3 and 1.0.
