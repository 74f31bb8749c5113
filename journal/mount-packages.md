# The mount's jobs have their own packages

**Problem.** Every job of the mount was a method of one type, under one mutex. Any method could touch any state, so no job could be
read alone, and the only tests of most of them needed a cluster and a kernel mount. Staged and sealed trees would add to all of them.

**Decision.** Five jobs move out, with unchanged behavior. Each declares the few methods that it needs, and a file `JOB_adapter.go`
of package `mount` implements them. The linter keeps the jobs from importing `mount` or each other.

| Package | Lines | Needs of the mount | Lock | Why |
| --- | --- | --- | --- | --- |
| `control` | 667 | `Directory` (5 methods), `Mount` (4), `Tasks` (2), `Task` (2) | One per session | It shared the mutex of a listing, but no state |
| `task` | 475 | `Files` (4), `Nodes` (3) | The table's, then a task's | A failure took its path and joined its task in one critical section, but nothing relied on that |
| `intent` | 1,187, from 132 | `Nodes` (4), `Callers` (3), `DirectoryNode` (4), `Resolver` (2) | The node table's; each queue has its own | A pin changes atomically with the attributes in a reply, and an intent with lookup counts |
| `lastclose` | 1,140 | `State` (6) | The node table's | A discard must take effect before a concurrent FLUSH sees the closer as finished |
| `pagecache` | 525 | `Handles` (3), `Accessor` (3), `Notifier` (2) | Its own, per node | It had them already |

Two leaf packages have what jobs share: `permission` (161 lines; ACLs and credentials) and `selfaccess` (129; the mount's system calls on itself).
`proc` keeps its readers. What a worker's system call means, and which stacks end a Samba session, moved to `lastclose`.

| Package `mount`, without tests | Before | With the concurrent [lock mirrors](lock-mirrors.md) | After |
| --- | --- | --- | --- |
| Lines | 10,646 | 11,112 | 8,292, of which 464 are adapters |
| Methods of `fileSystem` | 374 | 393 | 321 |
| Lines that take its mutex | 245 | 268 | 222, and 35 in `intent` and `lastclose` |
| Test functions below `internal/mount` that need no kernel mount | 17 | 17 | 45 |

Packages, interfaces and their comments cost about 1,300 lines in all. A LOOKUP no longer takes the shared mutex to
learn that no task runs and that its name is not hidden. A node that is never opened no longer has the 150 bytes of page state. None of this was timed.

## Options

- **A mutex for `intent` and for `lastclose`.** Rejected by reading, for the reasons in the table. Each would have been held together with the
  node table's in nearly every critical section. They take a `sync.Locker` instead, and say so in their package comments.
- **Node IDs instead of references in `intent`.** The kernel may forget the source of a link, or a parent, between the two requests of an intent,
  and the intent still reads their attributes. So it holds interfaces, and the mount converts one back to its node.
- **Moving the authorship of changes into `lastclose`.** Unlocks, mirrors and live files read it as often as closes do. It would have needed
  about twenty exported accessors. The close decision takes a snapshot instead, as it did internally before.
- **Exporting the fields of `fileSystem`, or one wide interface.** The files would have moved, and the coupling stayed.

## What remains

`fileSystem` is still large. Its methods are now the request handlers, the node table with its walks and delegations, and locks with their mirrors.
The last is the next candidate for a package. The state of a thread's system call is still in several tables: retries, walks, directory lookups, and those of `intent`.

## Checks

The related reproduction scripts and tests of `test/filesystem` ran after each package. Six scripts and nine groups of those tests also ran on a
cluster built with the race detector, which reported nothing. One script failed, and did so before the change too, because its cluster was in `/dev/shm`:
see [the bug](bugs/bind_mounted_file_serves_old_version.md).
