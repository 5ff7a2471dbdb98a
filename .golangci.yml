version: "2"
linters:
  default: standard
  enable: [copyloopvar, depguard, errorlint, forbidigo, gocritic, intrange, misspell, modernize, nolintlint, revive, unconvert, usestdlibvars, wastedassign]
  settings:
    errcheck:
      exclude-functions: [crypto/rand.Read]
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '^tree\.Tree\.(Try)?Update$', msg: use namespace.Namespace.Update}
        - {pattern: '^testing\.(T|B|F|TB|common)\.Skip(f|Now)?$', msg: 'use testenv.SkipMissing, which fails in CI, or testenv.SkipOptional'}
    misspell:
      locale: US
    depguard:
      # Each layer may import only the listed packages of this module; see docs/architecture.md. Tests and their
      # fixture packages are exempt.
      rules:
        primitives:
          files: ["**/internal/{atomicfile,blockbuffer,blockcache,blockslice,blockstore,boundedcache,encryption,errkind,goroutine,health,id,lazyregexp,loglimit,pointer,process,quantity,receipt,rpc,sliceutil,spinmutex,taskstats,version}/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: &module [{pkg: github.com/pumalo/pumalo, desc: it is not below this layer}]
          allow:
            - github.com/pumalo/pumalo/internal/lazyregexp
            - github.com/pumalo/pumalo/internal/process
            - github.com/pumalo/pumalo/internal/receipt
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/blockbuffer
            - github.com/pumalo/pumalo/internal/blockslice
            - github.com/pumalo/pumalo/internal/encryption
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
        overlay:
          files: ["**/internal/overlay/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/rpc
        ring:
          files: ["**/internal/ring/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/receipt
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/ring
            - github.com/pumalo/pumalo/internal/rpc
        replication:
          files: ["**/internal/{replication,storage}/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/receipt
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/blockcache
            - github.com/pumalo/pumalo/internal/blockbuffer
            - github.com/pumalo/pumalo/internal/blockslice
            - github.com/pumalo/pumalo/internal/blockstore
            - github.com/pumalo/pumalo/internal/encryption
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/replication
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/storage
            - github.com/pumalo/pumalo/internal/taskstats
        replication-paths:
          files: ["**/internal/replication/{fetch,placement,upload}/**", "!$test"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/replication/clusterstatus, desc: it is not below this layer}
            - {pkg: github.com/pumalo/pumalo/internal/replication/fetch, desc: it is not below this layer}
            - {pkg: github.com/pumalo/pumalo/internal/replication/placement, desc: it is not below this layer}
            - {pkg: github.com/pumalo/pumalo/internal/replication/reconcile, desc: it is not below this layer}
            - {pkg: github.com/pumalo/pumalo/internal/replication/repair, desc: it is not below this layer}
            - {pkg: github.com/pumalo/pumalo/internal/replication/upload, desc: it is not below this layer}
        archive:
          files: ["**/internal/archive/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/archive
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/blockstore
            - github.com/pumalo/pumalo/internal/encryption
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/replication
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/version
        tree:
          files: ["**/internal/tree/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/boundedcache
            - github.com/pumalo/pumalo/internal/acl
            - github.com/pumalo/pumalo/internal/receipt
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/storage
            - github.com/pumalo/pumalo/internal/version
        filelock:
          files: ["**/internal/filelock/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/filelock
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/keeper/journal
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/tree
        policy:
          files: ["**/internal/{audit,location,policy}/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/boundedcache
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/location
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/policy
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        namespace:
          files: ["**/internal/namespace/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/boundedcache
            - github.com/pumalo/pumalo/internal/acl
            - github.com/pumalo/pumalo/internal/audit
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/filelock
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/keeper/journal
            - github.com/pumalo/pumalo/internal/location
            - github.com/pumalo/pumalo/internal/namespace
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/policy
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/storage
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        history:
          files: ["**/internal/{bulk,changefeed,history}/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/lazyregexp
            - github.com/pumalo/pumalo/internal/acl
            - github.com/pumalo/pumalo/internal/bulk
            - github.com/pumalo/pumalo/internal/changefeed
            - github.com/pumalo/pumalo/internal/location
            - github.com/pumalo/pumalo/internal/quantity
            - github.com/pumalo/pumalo/internal/location
            - github.com/pumalo/pumalo/internal/policy
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/namespace
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/storage
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        collection:
          files: ["**/internal/{fsck,gc,retention}/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/archive
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/blockbuffer
            - github.com/pumalo/pumalo/internal/blockslice
            - github.com/pumalo/pumalo/internal/blockstore
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/fsck
            - github.com/pumalo/pumalo/internal/gc
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/replication
            - github.com/pumalo/pumalo/internal/retention
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/version
        control:
          files: ["**/internal/{checkout,purge,quota}/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/lazyregexp
            - github.com/pumalo/pumalo/internal/acl
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/audit
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/gc
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/history
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/location
            - github.com/pumalo/pumalo/internal/namespace
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/policy
            - github.com/pumalo/pumalo/internal/purge
            - github.com/pumalo/pumalo/internal/quota
            - github.com/pumalo/pumalo/internal/retention
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        backup-repository:
          files: ["**/internal/backup/repository/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/backup/backuppb
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/process
        profile:
          files: ["**/internal/profile/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/overlay
            - github.com/pumalo/pumalo/internal/profile
            - github.com/pumalo/pumalo/internal/readahead
            - github.com/pumalo/pumalo/internal/rpc
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        readahead:
          files: ["**/internal/readahead/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/boundedcache
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        openfile:
          files: ["**/internal/openfile/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/blockbuffer
            - github.com/pumalo/pumalo/internal/keeper/journal
            - github.com/pumalo/pumalo/internal/sliceutil
            - github.com/pumalo/pumalo/internal/atomicfile
            - github.com/pumalo/pumalo/internal/encryption
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/filelock
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/namespace
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/policy
            - github.com/pumalo/pumalo/internal/storage
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        mount:
          files: ["**/internal/{mount,pinnedmount,taskview}/**", "!$test", "!**/internal/*/*test/*"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/pumalo/pumalo/internal/boundedcache
            - github.com/pumalo/pumalo/internal/acl
            - github.com/pumalo/pumalo/internal/blockbuffer
            - github.com/pumalo/pumalo/internal/keeper
            - github.com/pumalo/pumalo/internal/activity
            - github.com/pumalo/pumalo/internal/taskstats
            - github.com/pumalo/pumalo/internal/encryption
            - github.com/pumalo/pumalo/internal/errkind
            - github.com/pumalo/pumalo/internal/filelock
            - github.com/pumalo/pumalo/internal/goroutine
            - github.com/pumalo/pumalo/internal/spinmutex
            - github.com/pumalo/pumalo/internal/id
            - github.com/pumalo/pumalo/internal/mount
            - github.com/pumalo/pumalo/internal/namespace
            - github.com/pumalo/pumalo/internal/openfile
            - github.com/pumalo/pumalo/internal/pointer
            - github.com/pumalo/pumalo/internal/process
            - github.com/pumalo/pumalo/internal/profile
            - github.com/pumalo/pumalo/internal/readahead
            - github.com/pumalo/pumalo/internal/ring/lease
            - github.com/pumalo/pumalo/internal/taskview
            - github.com/pumalo/pumalo/internal/tree
            - github.com/pumalo/pumalo/internal/version
        mount-nodes:
          files: ["**/internal/mount/{fusechannel,nodes}/**", "!$test"]
          deny: [{pkg: github.com/pumalo/pumalo/internal/mount, desc: it is not below this layer}]
        mount-file-systems:
          files: ["**/internal/mount/**", "!$test"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/mount$, desc: the live and the pinned file system share only packages nodes and treefs}
            - {pkg: github.com/pumalo/pumalo/internal/mount/pinned, desc: the live and the pinned file system share only packages nodes and treefs}
        fuse:
          files: ["$all", "!**/internal/{keeper,mount}/**", "!**/internal/bench/**", "!**/test/**"]
          deny:
            - {pkg: github.com/hanwen/go-fuse, desc: FUSE belongs to internal/mount}
  exclusions:
    presets: [std-error-handling]
    rules: [{linters: [forbidigo], path: '^internal/(namespace|tree)/|_test\.go$', text: namespace.Namespace.Update}]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/pumalo/pumalo]
