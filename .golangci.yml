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
          files: ["**/internal/config/*.go", "**/internal/policy/*.go", "**/internal/namespace/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/policy
        transport:
          list-mode: lax
          files: ["**/internal/pki/*.go", "**/internal/transport/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/pki
        protocols:
          list-mode: lax
          files: ["**/internal/consensus/*.go", "**/internal/transfer/*.go", "**/internal/volumeclient/*.go", "**/internal/metaclient/*.go", "!$test"]
          deny: [{pkg: github.com/tallowmere/shotfs, desc: imports point toward core}]
          allow:
            - github.com/tallowmere/shotfs/proto
            - github.com/tallowmere/shotfs/internal/core
            - github.com/tallowmere/shotfs/internal/config
            - github.com/tallowmere/shotfs/internal/policy
            - github.com/tallowmere/shotfs/internal/transport
            - github.com/tallowmere/shotfs/internal/transfer
            - github.com/tallowmere/shotfs/internal/volumeclient/peers
        clients-and-volumes:
          list-mode: lax
          files: ["${base-path}/client/*.go", "**/internal/mount/*.go", "**/internal/volume/*.go", "!$test"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/consensus, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/namespace, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/replication, desc: metadata is reached through RPC}
            - {pkg: github.com/tallowmere/shotfs/internal/meta$, desc: metadata is reached through RPC}
        meta-components:
          list-mode: lax
          files: ["**/internal/replication/*.go", "**/internal/placement/*.go", "!$test"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/meta$, desc: imports point toward core}
            - {pkg: github.com/tallowmere/shotfs/internal/mount, desc: imports point toward core}
            - {pkg: github.com/tallowmere/shotfs/internal/volume$, desc: imports point toward core}
        tooling:
          list-mode: lax
          files: ["$all", "!**/internal/cli/**", "!**/internal/devcluster/**", "!**/internal/demo/**", "!**/internal/bench/**", "!**/internal/history/**", "!**/cmd/**", "!**/test/**", "!$test"]
          deny:
            - {pkg: github.com/tallowmere/shotfs/internal/cli, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/devcluster, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/bench, desc: only commands and tests use it}
            - {pkg: github.com/tallowmere/shotfs/internal/history, desc: only commands and tests use it}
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
