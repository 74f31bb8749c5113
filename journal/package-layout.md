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
