version: "2"
linters:
  default: standard
  enable: [copyloopvar, depguard, errorlint, gocritic, intrange, misspell, modernize, nolintlint, revive, unconvert, usestdlibvars, wastedassign]
  settings:
    errcheck:
      exclude-functions: [crypto/rand.Read]
    depguard:
      rules:
        ring-holds-only-pointers:
          files: ["**/internal/ring/**"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/overlay, desc: the ring is not in the overlay}
            - {pkg: github.com/pumalo/pumalo/internal/replication, desc: the ring stores no blocks}
            - {pkg: github.com/pumalo/pumalo/internal/blockstore, desc: the ring stores no blocks}
            - {pkg: github.com/pumalo/pumalo/internal/version, desc: the ring never decodes a version}
        overlay-knows-no-files:
          files: ["**/internal/overlay/**"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/pointer, desc: no overlay node stores or answers a pointer}
            - {pkg: github.com/pumalo/pumalo/internal/ring, desc: the overlay runs without the ring}
            - {pkg: github.com/pumalo/pumalo/internal/version, desc: the overlay knows nothing of files}
            - {pkg: github.com/pumalo/pumalo/internal/replication, desc: imports point toward the transport}
        storage-runs-without-the-ring:
          files: ["**/internal/replication/**", "**/internal/blockstore/**", "**/internal/blockcache/**"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/ring, desc: reads by version ID and repair need no ring}
            - {pkg: github.com/pumalo/pumalo/internal/version, desc: blocks are opaque to the stores}
        versions-have-no-network:
          files: ["**/internal/version/**"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/rpc, desc: the version format has no network}
            - {pkg: github.com/pumalo/pumalo/internal/replication, desc: the version format has no network}
        lower-layers-ignore-the-namespace:
          files: ["**/internal/{ring,overlay,replication,blockstore,blockcache,version,rpc,tree}/**", "!$test"]
          deny:
            - {pkg: github.com/pumalo/pumalo/internal/namespace, desc: imports point toward the stores}
            - {pkg: github.com/pumalo/pumalo/internal/mount, desc: imports point toward the stores}
        only-the-mount-speaks-fuse:
          files: ["$all", "!**/internal/mount/**", "!**/internal/bench/**", "!**/test/**"]
          deny:
            - {pkg: github.com/hanwen/go-fuse, desc: FUSE belongs to internal/mount}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/pumalo/pumalo]
