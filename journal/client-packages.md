# The client's jobs have their own packages

**Problem.** Read-ahead, locks and failed saves were methods of `Client` and `File` in package `fsclient`. Other code took their
mutexes and wrote their fields, so none of the three could be read alone.

**Decision.** Each moves out with its state, as the [mount's jobs](mount-packages.md) did. Behavior, stored formats and the public Go API
are unchanged. The linter keeps them from importing `fsclient` or each other.

| Package | Lines | State | Needs of the client | Connected in |
| --- | --- | --- | --- | --- |
| `readahead` | 685 | `Fetcher` per client, `Reader` per open file | `Namespace` (4 methods), `Delegations` (2), `Cache` (2), `Volumes` (1) | `readahead_adapter.go` |
| `locks` | 667 | `Table` per client, `Guard` per open file | `LeaseSource` (a function), `Draft` (1) | `locks.go`, `lostlocks.go` |
| `failedsave` | 947 | `Store` and `Retrier` per client, `AppendList` per open file | `Runner` (2) | `failedsaves.go`, `retry.go` |

Package `ordered` (36 lines) has the sender that locks and name reservations share. `core.Link` is the name in a directory that all of them use.

| Package `fsclient`, without tests | Before (f99868f2) | After |
| --- | --- | --- |
| Files | 78 | 66 |
| Lines | 10,055 | 8,344 |
| Methods of `Client` | 143 | 122 |
| Methods of `File` | 202 | 199 |

The total grew by about 620 lines. About 145 of them are the index of failed saves, which was added at the same time.

## What stays, and why

`File` has hardly fewer methods. What left it was state; what a lock or a failure does to a draft remains:

- **The commit before an unlock, the rebase after a grant, and the merge of locked ranges** replace the content, the base version and the pin
  under the file's mutex. An interface for them would expose most of `File`.
- **Turning a failed commit into a failed save** (`failure.go`), and **ordering a file's next save after it** (`saveorder.go`), for the same reason.
- **Running a stored save** (`retry.go`) uses the code of every other save. `failedsave` decides only whether and when.
- **Most tests** drive `File` against an in-process cluster, so they stay, and `locks` has no test of its own. Those of the record's checksum,
  of the store and of upcoming frames moved. The last now needs no cluster.

## Cost

`Reader`, `Guard` and `AppendList` are fields of `File`, so an open allocates nothing more. A read passes its version to `readahead` by value,
and calls an interface only to start a fetch. Five alternating runs of 500,000 calls each, on two cores of a busy host:

| Call of 4 KiB | Before | After |
| --- | --- | --- |
| `ReadAt` from the memory cache | 609 to 1,181 ns, 2 allocations | 712 to 1,101 ns, 2 allocations |
| `WriteAt` | 1,372 to 2,404 ns, 8 allocations | 1,489 to 2,176 ns, 8 allocations |

The noise would hide a difference of 20%. Whole saves were not timed. A predicted file costs one more copy of 48 bytes on the heap.

## Names

| Word | Meaning in identifiers added since 846fced | Renamed | Older uses that remain |
| --- | --- | --- | --- |
| stamp | The record by which a store recognizes its namespace | Nothing | A chunk's lease and generation in `volume/store` |
| pin | Keeps bytes from deletion or eviction: by a lease, or by `prefetch --pin` | An intent's pin of a directory is a *freeze* | |
| move | The transfer of a chunk's copy between volumes | An open file's change of version is a *rebase*, in old code too; `reallocateData`, `reparentedTrees`, `getSubtreeCharge` | A rename, in `fsclient` and `mount` |
| backlog | Queued work that a site has yet to transfer or apply | The placement pacer is *overloaded* | `content.Backlog`, the writes during a commit |

Earlier journal entries use the former names. The benchmarks' commands are in `devtools/benchcmd`; `cli/bench.go` only registers them.
