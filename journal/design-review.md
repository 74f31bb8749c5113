# Design review

The packages grew side by side, so the same need was likely to have been met several times. This review of about 74,000
lines looked for duplication, layering faults, dead code and poor names. It read every product function's name, and the
bodies that a name or a search pointed to. It was not a line-by-line review of correctness.

## What found things

| Method | Yield |
| --- | --- |
| Runs of six equal or same-shaped lines | 332 pairs. The 200 longest were almost all generated code, imports and metric declarations. Runs of four showed one useful case |
| Function names that occur in several packages | Most of the repeated helpers. Each was too short for the first method |
| All constants in one list | The repeated invariants, and the second lock poller, whose two delays gave it away |
| `deadcode` from the binary's entry point | Four functions, all used by tests. It cannot see a dead parameter or protobuf field |
| Protobuf fields that are written and never read | Three |

## Fixed

| Finding | Change | Commit |
| --- | --- | --- |
| The tests for a directory and for a not-found error, and the conversion of a chunk's locations, were written out in many packages | `core.IsDirectory`, `IsNotFound` and `GetLocations` | 1795588 |
| Path containment and the "line N:" error each had a second copy | `core.IsWithin`, `config.NewLineError` | 1795588 |
| Three Pebble loggers and two directory syncs | `internal/pebbleio`. A fatal error of the chunk index now panics, as one of the Raft stores does, instead of exiting with 1 | 2bf0d6c |
| Four error kind assertions and thirteen random data generators in tests. One assertion would have accepted a nil error as `KindInternal` | `internal/core/coretest`, with the stricter assertion | 2bf0d6c |
| About 60 methods were named by a bare verb | They name their object too | 2bf0d6c, 6fd24b8 |
| `meta` had a second entry point for tests | One `Run` | 2bf0d6c |
| The import rules named packages one by one. Most packages, and any new one, could import a server or its parts | Each layer is denied to every package that is not exempt. No import broke the new rules, and ten planted ones were all refused | 6fd24b8 |
| Reading one value from a view, splitting a path, measuring a directory, and checking and printing a benchmark's report | One function each | 6fd24b8 |
| "Two copies per site" was defined in `volume`, `placement` and `mount`, and "two failure domains" in `policy`, `placement` and `core`. Changing one alone would break repair or protection | `core.SiteCopyCount`, `FailureDomainCount` | c4180d7 |
| `fsclient` and `mount` both polled for a lock, with different delays. Only a test used the first | It moved into that test | c4180d7 |
| Three RPC fields had no reader | Removed, with their numbers reserved | c4180d7 |
| `go.mod` listed all but one dependency as indirect | Tidied | c4180d7 |

The manual lacked two metric families and four formats, and gave two values for one catch-up time.

## Left

| Finding | Why |
| --- | --- |
| Several wait and retry loops | They differ in what matters: a real or simulated clock, polling or signals, and which error is returned. One helper would need an option for each. Most share `core.Sleep` |
| Tree walks in `placement`, `treecopy`, `verify`, `restore`, `fsclient` and `shotfs owner` | They read a Pebble view, RPCs or a kernel mount, and need different orders and checkpoints |
| `siteSet` repeats three one-line methods of `LocationSet` | Its type keeps the bucket out of the replication protocol |
| `mount` parses `/proc/PID/stat` although `procfs` is a dependency | It needs the exit code field, which that library does not expose |
| `stop`, `close`, `encode`, and the operations of small containers keep one-word names | That is Go's convention, and the receiver is the noun |
| `NewSixSiteTopology`, `NewUniformTopology` and `SetNearlyFull` are used only by tests | They belong to test tools |
| `cli` holds every command, and `placement` its own RPC client, so `monitor` imports a part of `meta` | Each file has one job and there is one binary. A split would only add exports |
| The benchmark workloads repeat a few lines of flag and option wiring | Sharing it would take more lines than it removes |

No file exceeded 450 lines. No optimization is behind a switch that is off by default.

## Second review

It covered 3346e8a to 5414a90: 10,630 added lines, from seven lines of work in parallel. It read every added line of product
code, and only the names of tests. `deadcode` found nothing new, no new protobuf field lacked a reader, and repeated runs of
five lines showed no shared logic. Reading found everything below.

| Finding | Change | Commit |
| --- | --- | --- |
| The state copy and the checkpoint export each had their own timestamp of progress. One stored key was built in five places | `core.Progress`, `makeLeaseIndexKey` | e32b68b |
| Seven files had gained a second job, such as bandwidth grants in `volume/links.go` and locking in `fsclient/file.go` | Split | 581877f |
| `putCopy` stored many copies, the sweep's loop also ran rebalances, and the sender gate called its slots "turns" | Renamed | 4561d0b |
| Four computations of a volume's share each guarded against an empty site | `countVolumes` | 3ae211d |
| Three flags printed two defaults | The help omits a default of zero | 2c6b878 |
| The wire protocol and several stored formats had changed under version 1, so old clients and data were accepted | Version 2, and one `core.CheckFormatVersion` that also refuses older ones. With a cluster of 3346e8a, clients were refused both ways, new servers refused its stores, and `export` and `import` then moved a file intact | 00a7ea6 |

| Left | Why |
| --- | --- |
| `consensus.timeoutScale` and the margin of `peers.Monitor` both lengthen a timeout in steps, for 10 s after a late answer | One is a factor for a whole node. The other is a duration per peer, whose expiry stops during a silence |
| `peers.Monitor` and the fan-out watchdog both count ticks instead of time | They share only the ticker. The watchdog divides each tick among peers and three timeouts |
| Batching in `barrierLimiter`, `leaseRelay`, `protocol.batchLimiter`, `placement.batcher` and the chunk store | They are limited by a token bucket, a fixed interval, simulated time, observed latency and a sync |
| `presyncBackoff`, `placement.pacer` and `Pacer.RecordLoss` all slow background work | They protect a disk, a Raft group and a link, and each control law was measured separately |
| `peers.SelectHolders` repeats `Rank` followed by `selectMachines` | It takes linear time, and a test compares it with the ranking |
| `namespace` now imports `pebbleio`, and `replication` imports `transfer` | Both point down. `namespace` only encodes and validates tables in memory |

A script compared the manual's flags, test names, metric names, paths and links with the code, and found no error. Comparing
its numbers with the constants found one: a mount gets delegations from 60 lookups a second, not 160. The manual also
described the earlier acknowledgement rule, omitted one memory budget, and listed four configuration keys twice.
