# Package layout

## Problem

`internal/` had 44 sibling directories. Only a table in the manual said that `collector` belongs to the meta node or
`sequence` to the client, and the depguard rules repeated that table package by package. They fell behind: `treecopy`
was added without a rule and failed the linter.

## Decision

Nest by process, which leaves 12 directories. A rule now names a directory, so a new package inherits its layer, and a new
directory may import no upper layer. The linter reported each of 15 forbidden imports that were planted to check the rules.

## Paths in documented commands

The manual of 0.1.0 names `internal/devcluster/topology/*.yaml`, and runs `go test` on four packages.

| Option | Result |
| --- | --- |
| Move all five and list the new paths in the changelog | Breaks scripts that pass `--topology`. |
| Leave all five in place | `namespace` and `placement`, the largest parts of the meta node, stay outside `meta`. |
| Leave `devcluster`, and link the other four | Tried, and `go test` follows the links. But they clutter the tree, and need `ignore` in go.mod and a rule against imports through them. |
| Leave `devcluster`, and list the other four in the changelog (chosen) | Only developers' `go test` commands change. |

## Site names in errors

A planner's refusal is stored as the outcome of its request, so its text must be the same on every replica. It names the
site only from cluster version 3, when no replica of 0.1.0 remains.

## The volume's jobs

`internal/volume` mixed requests, WAN transfers and background tasks. The tasks were methods of `server` and kept their state in it.
Three packages moved out, with unchanged behavior. The linter keeps them from importing `volume`, and `wan` from importing the other two.

| Package | Lines | Job | Needs of the server |
| --- | --- | --- | --- |
| `wan` | 1,262 | Heartbeats, routes, relays, grants, priming, and one upload or download over a route | One function, the bucket's admission |
| `maintenance` | 1,966 | `Sweeper`: garbage in the store, the cache and the bucket | `Namespace` (2 methods), `Cache` (3) |
| | | `Rebalancer`: refills, drains, conversion and migration | `Disk` (4), `Layouts` (2) |
| | | `Repairer`: scrubs, corrupt copies and missed fragments | `Restorer` (4) |
| `holding` | 145 | Queries for other volumes' copies, which reads need too | Nothing |

| Package `volume`, without tests | Before | After |
| --- | --- | --- |
| Files | 64 | 47 |
| Lines | 9,078 | 6,141 |
| Methods of `server` | 215 | 157 |

Saves and reads call the new packages through concrete types. Only background tasks use the interfaces, which `maintenance_adapter.go` implements.
Three runs each of `BenchmarkSaveOverThreeLinks` and `BenchmarkFetch` on a busy machine showed no difference beyond their spread: 86 to 107 against
83 to 111 MB/s for saves, and 90 to 97 against 86 to 94 MB/s for fetches of 4 MiB from one site. Emulated links limit both, so they would miss a small cost.

| What stays | Why |
| --- | --- |
| The fetcher, and the choice between this site and others for a read | They share the cache's invariant and the stripe readers with local reads |
| Pushes, assembly and the direct route | They are steps of a save, and share its memory budgets |
| Rebuilding a fragment, and salvaging a corrupt chunk | They are a read and a store. `Repairer` schedules them |
| Confirmation | Saves use it as audits do. The audit itself is in `meta/placement` |
| Most tests of maintenance | They need running volumes, and their harness needs the server's fields. A package that `volume` imports cannot import that harness |

For those tests `maintenance` exports single passes, and about a dozen steps and constants, such as `DeleteIfSurplus`. The alternative, stubs for the other volumes,
would have checked less. `wan.Network` has about 40 exported methods: it has one job, but not a narrow interface.
