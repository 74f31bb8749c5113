version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    # The layers of docs/architecture.md.
    depguard:
      rules:
        # Each of these rules lists the packages of this module that a lower layer may import.
        core:
          list-mode: lax
          files: ["${base-path}/internal/core/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
        configuration:
          list-mode: lax
          files: ["${base-path}/internal/{config,policy}/**", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
        storage:
          list-mode: lax
          files: ["${base-path}/internal/storage/**", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
        transport:
          list-mode: lax
          files: ["${base-path}/internal/rpc/{delegation,pacer,pki,tracing,transport}/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/rpc/pki
        rpc:
          list-mode: lax
          files: ["${base-path}/internal/rpc/**", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/rpc
            - github.com/tallowmere/shotfs/internal/storage/stripe
        deterministic:
          list-mode: lax
          files: ["${base-path}/internal/{meta/namespace,meta/replication/protocol,fsclient/pendingsave}/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: not among the allowed imports of this layer}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/policy
            - github.com/tallowmere/shotfs/internal/storage/pebbleio
            - github.com/tallowmere/shotfs/internal/meta/namespace
        # Each of these rules exempts the directories that may import an upper layer. So a new directory imports none.
        cli:
          list-mode: lax
          files: [$all, "!$test", "!${base-path}/cmd/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/cli, desc: only cmd uses it}
        devtools:
          list-mode: lax
          files: [$all, "!$test", &top "!${base-path}/{cmd,examples,test,internal/cli,internal/devcluster,internal/devtools}/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/devcluster, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/devtools, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/core/coretest, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/rpc/transport/transporttest, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/test, desc: only commands and tests use it}
        tools:
          list-mode: lax
          files: [$all, "!$test", *top, &tools "!${base-path}/{client,internal/tools}/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/client, desc: a server uses no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/tools, desc: a server uses no tool}
        meta:
          list-mode: lax
          files: [$all, "!$test", *top, &meta "!${base-path}/internal/meta/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/meta, desc: metadata is reached through RPC}
          allow: [github.com/tallowmere/shotfs/internal/meta/placement]
        placement:
          list-mode: lax
          files: [$all, "!$test", *top, *tools, *meta]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/meta/placement, desc: only meta runs it and only tools call it}
        volume:
          list-mode: lax
          files: [$all, "!$test", *top, &volume "!${base-path}/internal/volume/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/volume$, desc: a volume is reached through RPC}
        volume-parts:
          list-mode: lax
          files: [$all, "!$test", *volume]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/volume/, desc: chunks are reached through RPC}
        volume-wan:
          list-mode: lax
          files: ["${base-path}/internal/volume/wan/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs/internal/volume, desc: wan transfers bytes and knows no other job of a volume}]
          allow:
            - github.com/tallowmere/shotfs/internal/volume/s3
            - github.com/tallowmere/shotfs/internal/volume/store
        volume-maintenance:
          list-mode: lax
          files: ["${base-path}/internal/volume/*/*.go", "!$test"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/volume$, desc: a part of a volume reaches the server only through its own interfaces}
            - {pkg: github.com/tallowmere/shotfs/internal/volume/maintenance, desc: only package volume runs maintenance}
        mount:
          list-mode: lax
          files: [$all, "!$test", *top, &mount "!${base-path}/internal/mount/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/mount, desc: a mount is reached through mountcontrol}
          allow: [github.com/tallowmere/shotfs/internal/mount/mountcontrol]
        # The jobs of a mount reach the node table only through their own interfaces, and each other not at all.
        mount-jobs:
          list-mode: lax
          files: ["${base-path}/internal/mount/*/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs/internal/mount, desc: only package mount connects the jobs of a mount}]
          allow:
            - github.com/tallowmere/shotfs/internal/mount/mountcontrol
            - github.com/tallowmere/shotfs/internal/mount/mountpoint
            - github.com/tallowmere/shotfs/internal/mount/permission
            - github.com/tallowmere/shotfs/internal/mount/proc
            - github.com/tallowmere/shotfs/internal/mount/selfaccess
        proc:
          list-mode: lax
          files: ["${base-path}/internal/mount/proc/*.go", "!$test"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/mount, desc: &reader proc reads /proc and decides nothing}
            - {pkg: github.com/tallowmere/shotfs/internal/fsclient, desc: *reader}
            - {pkg: github.com/hanwen/go-fuse, desc: *reader}
        mountcontrol:
          list-mode: lax
          files: [$all, "!$test", *top, *tools, *mount]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/mount/mountcontrol, desc: only a mount serves it and only tools call it}
        fsclient:
          list-mode: lax
          files: [$all, "!$test", *top, *tools, *mount, "!${base-path}/internal/fsclient/**"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/fsclient, desc: only clients use it}
        # The jobs of a client reach it only through their own interfaces, and each other not at all.
        fsclient-jobs:
          list-mode: lax
          files: ["${base-path}/internal/fsclient/{failedsave,locks,readahead}/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs/internal/fsclient, desc: only package fsclient connects the jobs of a client}]
          allow:
            - github.com/tallowmere/shotfs/internal/fsclient/chunkcache
            - github.com/tallowmere/shotfs/internal/fsclient/content
            - github.com/tallowmere/shotfs/internal/fsclient/ordered
            - github.com/tallowmere/shotfs/internal/fsclient/pattern
            - github.com/tallowmere/shotfs/internal/fsclient/pendingsave
            - github.com/tallowmere/shotfs/internal/fsclient/prefetch
            - github.com/tallowmere/shotfs/internal/fsclient/sequence
        fuse:
          list-mode: lax
          files: ["$all", "!**/internal/mount/**", "!**/faultydisk/**", "!$test"]
          deny:
            - {pkg: github.com/hanwen/go-fuse, desc: only internal/mount uses FUSE}
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/tallowmere/shotfs]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
