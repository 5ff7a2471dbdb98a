package replication

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/fetch"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/taskstats"
)

// The defaults of Config.RepairGracePeriod and Config.RepairBytesPerSecond.
const (
	DefaultRepairGracePeriod    = time.Minute
	DefaultRepairBytesPerSecond = 50 << 20
)

// PeerRegistry is the type of Config.Registry.
type PeerRegistry = fetch.PeerRegistry

// Config configures a Service. Zero sizes and durations select the defaults.
type Config struct {
	Transport rpc.Transport
	Overlay   *overlay.Node     // a leaf makes this a peer without storage
	Store     *blockstore.Store // the service installs its observer, and so repairs quarantined blocks by itself
	Cache     *blockcache.Cache
	Registry  PeerRegistry // the peers that must answer before a block counts as nonexistent

	// TaskStatistics learns the source of each loaded block. It may be nil.
	TaskStatistics *taskstats.Registry

	// CheckRing fails unless a ring majority is reachable. It tells a holder whose partners have gone from one that is
	// cut off. Nil means that it always succeeds.
	CheckRing func(context.Context) error
	// ReadRootVersion returns the current version of the root directory, which is zero before the first save. Nil means
	// that it always is.
	ReadRootVersion func(context.Context) (id.Version, error)

	// AllowsIndirectCopies reports whether every peer can take a new block from another of its holders. Nil means true.
	AllowsIndirectCopies func() bool

	FS        vfs.FS // nil: the operating system's
	Directory string // for the bucket states
	// TemporaryDirectory, which may be empty, is on the operating system's disk and takes the local copies of large uploads.
	TemporaryDirectory string
	// DiskKey, which may be nil, encrypts those copies.
	DiskKey *encryption.DiskKey

	// BucketBits is the length of the hash prefix that selects a bucket. It must be equal on all peers.
	BucketBits int
	// AllowSameMachine lets peers with equal Contact.Machine count as distinct copies, for a local cluster.
	AllowSameMachine bool
	// PreloadLocations calls LoadLocations once the overlay has stopped growing, instead of at the first reads and writes.
	// Set it on a peer with a mount.
	PreloadLocations bool

	// AlwaysOn declares whether this peer stays on at night. If it is nil, the observed uptime decides.
	AlwaysOn *bool

	// RepairGracePeriod is how long a bucket with two complete members waits for the third to return before another is
	// recruited. The default is one minute. A bucket with one complete member does not wait.
	RepairGracePeriod time.Duration
	// RepairBytesPerSecond limits what this peer copies for repair, handover and rebalancing. The default is 50 MiB/s.
	RepairBytesPerSecond int64

	// ServeBytesPerSecond limits the blocks that this peer sends to others. The default of 1 GiB/s costs about one core.
	ServeBytesPerSecond int64

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (c *Config) applyDefaults() {
	if c.AllowsIndirectCopies == nil {
		c.AllowsIndirectCopies = func() bool { return true }
	}
	if c.CheckRing == nil {
		c.CheckRing = func(context.Context) error { return nil }
	}
	if c.ReadRootVersion == nil {
		c.ReadRootVersion = func(context.Context) (id.Version, error) { return id.Version{}, nil }
	}
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.BucketBits = cmp.Or(c.BucketBits, DefaultBucketBits)
	c.RepairGracePeriod = cmp.Or(c.RepairGracePeriod, DefaultRepairGracePeriod)
	c.RepairBytesPerSecond = cmp.Or(c.RepairBytesPerSecond, DefaultRepairBytesPerSecond)
	c.ServeBytesPerSecond = cmp.Or(c.ServeBytesPerSecond, 1<<30)
}

func (c *Config) validate() error {
	switch {
	case c.BucketBits < 1 || c.BucketBits > MaxBucketBits:
		return errkind.Invalid.Errorf("bucket bits is %d, expected 1 to %d", c.BucketBits, MaxBucketBits)
	case c.RepairGracePeriod < 0 || c.RepairBytesPerSecond < 0 || c.ServeBytesPerSecond < 0:
		return errkind.Invalid.Errorf("repair grace period %s, repair rate %d and serving rate %d must not be negative",
			c.RepairGracePeriod, c.RepairBytesPerSecond, c.ServeBytesPerSecond)
	}
	return nil
}
