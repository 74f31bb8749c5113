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
    # Imports point toward core. Each rule lists what a layer may import from this module.
    depguard:
      rules:
        core:
          list-mode: lax
          files: ["**/internal/core/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
        deterministic:
          list-mode: lax
          files: ["**/internal/config/*.go", "**/internal/policy/*.go", "**/internal/{namespace,pendingsave}/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/policy
            - github.com/tallowmere/shotfs/internal/pebbleio
        transport:
          list-mode: lax
          files: ["**/internal/pki/*.go", "**/internal/transport/*.go", "**/internal/{delegation,diskcache,mountpoint,pebbleio,tracing}/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/pki
        protocols:
          list-mode: lax
          files: ["**/internal/consensus/*.go", "**/internal/{s3,transfer}/*.go", "**/internal/volumeclient/**", "**/internal/metaclient/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/policy
            - github.com/tallowmere/shotfs/internal/transport
            - github.com/tallowmere/shotfs/internal/tracing
            - github.com/tallowmere/shotfs/internal/transfer
            - github.com/tallowmere/shotfs/internal/pebbleio
            - github.com/tallowmere/shotfs/internal/stripe
            - github.com/tallowmere/shotfs/internal/volumeclient/peers
        # The layers of docs/architecture.md. A package that no rule exempts is in the lowest.
        commands:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - "!${base-path}/cmd/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/cli, desc: only cmd uses it}
        test-tools:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - &commands "!${base-path}/{cmd,examples,internal/cli}/**"
            - &test-tools "!${base-path}/{test,internal/bench,internal/demo,internal/devcluster,internal/history,internal/simulation}/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/bench, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/demo, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/devcluster, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/history, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/simulation, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/core/coretest, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/transport/transporttest, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/test, desc: only commands and tests use it}
        tools:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - *commands
            - *test-tools
            - &public-client "!${base-path}/client/**"
            - &tools "!${base-path}/internal/{changefeed,deploy,monitor,restore,verify}/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/client, desc: servers and their parts use no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/changefeed, desc: servers and their parts use no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/deploy, desc: servers and their parts use no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/monitor, desc: servers and their parts use no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/restore, desc: servers and their parts use no tool}
            - {pkg: github.com/tallowmere/shotfs/internal/verify, desc: servers and their parts use no tool}
        servers:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - *commands
            - *test-tools
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/meta$, desc: a server is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/mount$, desc: a server is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/volume$, desc: a server is reached through RPC}
        volume-parts:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - "!${base-path}/internal/volume/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/volume/, desc: chunks are reached through RPC}
        meta-parts:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - *commands
            - *test-tools
            - "!${base-path}/internal/{meta,placement,collector,archive,stamp,replication}/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/archive, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/collector, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/consensus, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/namespace, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/replication, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/stamp, desc: metadata is reached through RPC}
        placement:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - *commands
            - *test-tools
            - *tools
            - "!${base-path}/internal/meta/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/placement, desc: only meta runs it and only tools call it}
        client-parts:
          list-mode: lax
          files:
            - $all
            - "!$test"
            - *commands
            - *test-tools
            - *public-client
            - *tools
            - "!${base-path}/internal/{mount,fsclient,fanout}/**"
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/chunkcache, desc: only clients use it}
            - {pkg: github.com/tallowmere/shotfs/internal/content, desc: only clients use it}
            - {pkg: github.com/tallowmere/shotfs/internal/fanout, desc: only clients use it}
            - {pkg: github.com/tallowmere/shotfs/internal/fsclient, desc: only clients use it}
            - {pkg: github.com/tallowmere/shotfs/internal/mountcontrol, desc: only clients use it}
            - {pkg: github.com/tallowmere/shotfs/internal/sequence, desc: only clients use it}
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
