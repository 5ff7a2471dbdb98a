// Package mount serves a namespace to the kernel through FUSE.
//
// The kernel cannot hold a lease, so in the current tree it caches only what the daemon can check or what never
// changes. Entries of files and missing names have no timeout, so each call that names one reaches the daemon. The
// entries and attributes of directories are cached under the peer's leases (cached_entries.go, directory_attributes.go).
// Package openfile decides which kernel inode shows a version of a file, and when writes are saved. History is
// immutable, and cached unless its permissions have changed (past.go).
package mount

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/profile"
)

const (
	maxBackgroundRequests = 256
	// stopTimeout leaves the rest of node.ShutdownTimeout to the services that stop afterwards.
	stopTimeout = 10 * time.Second
	// stopGracePeriod is how long a stop lets the saves in progress wait for the cluster.
	stopGracePeriod = 3 * time.Second
)

// FileSystemType is the type of a mount in the kernel's mount table.
const FileSystemType = mounttable.FileSystemType

// Config describes a mount.
type Config struct {
	Directory string
	Namespace *namespace.Namespace
	Profiles  *profile.Service
	// SocketPath is shown as the mount's source, which is how commands find the peer of a path. A pinned
	// mount appends @ and its index.
	SocketPath string
	// SpoolDirectory is as in openfile.Config.
	SpoolDirectory string

	// ResolveWhen returns the commit index that a name under .pumalo/at stands for.
	ResolveWhen func(ctx context.Context, when string) (id.CommitIndex, error)
	// IsRelativeTime reports whether such a name moves with the clock.
	IsRelativeTime func(when string) bool
	// ListSnapshotNames returns the entries of .pumalo/at in byte order.
	ListSnapshotNames func(ctx context.Context) ([]string, error)
	// HoldName returns how long the kernel may keep the entry of a directory.
	HoldName func(directory id.Identity) time.Duration
	// WatchPointer returns how long the kernel may keep the attributes of a directory, as lease.Cache.WatchPointer does.
	WatchPointer func(directory id.Identity, version id.Version, watcherID uint64, invalidate func()) time.Duration
	// GetCapacity returns the cluster's space for file data.
	GetCapacity func(ctx context.Context) (totalBytes, freeBytes int64, err error)
	// GetQuotaCapacity is quota.Service.GetCapacity.
	GetQuotaCapacity func(context.Context, *namespace.Credentials, id.Identity) (limitBytes, freeBytes int64, hasQuota bool)

	// PinnedIndex, if not zero, makes this a read-only mount of the tree at that index.
	PinnedIndex id.CommitIndex
	// IsRestored marks a pinned mount of an earlier process. It is served even if its tree has expired, so that it can be unmounted.
	IsRestored bool
	// Timeout is how long a call waits through a failover. The default is namespace.DefaultTimeout.
	Timeout time.Duration
	// SleepStatesPath lists the ways in which the machine can suspend. The default is /sys/power/state.
	SleepStatesPath string

	Activity *activity.Recorder
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

func (c *Config) setDefaults() {
	c.Timeout, c.Logger = cmp.Or(c.Timeout, namespace.DefaultTimeout), cmp.Or(c.Logger, slog.Default())
	c.SleepStatesPath = cmp.Or(c.SleepStatesPath, "/sys/power/state")
}

// Server is a mounted file system.
type Server struct {
	fs *fileSystem
}

// Mount mounts the tree at config.Directory, replacing the mount of a dead daemon there. A mount by root is open
// to all users, subject to each file's permissions; any other is open only to the user who made it.
func Mount(config Config) (*Server, error) {
	config.setDefaults()
	if err := CheckAvailable(); err != nil {
		return nil, err
	}
	if config.PinnedIndex == 0 {
		if err := checkCallersVisible(config.Directory); err != nil {
			return nil, err
		}
	}
	fs := newFileSystem(config)
	var handler fuse.RawFileSystem = fs
	if !fs.isPinned() {
		handler = notifyingFileSystem{fs}
		var err error
		if fs.openFiles, err = fs.newOpenFileTable(); err != nil {
			return nil, err
		}
	}
	channel := fusechannel.New(handler, newMountOptions(config))
	fs.kernel = channel
	unpin := func() {}
	if config.IsRestored {
		unpin = config.Namespace.PinIndex(config.PinnedIndex)
	} else if fs.isPinned() {
		var err error
		if unpin, err = config.Namespace.PinPastIndex(config.PinnedIndex); err != nil {
			return nil, err
		}
	}
	if err := replaceDeadMount(config.Directory, channel.Mount); err != nil {
		unpin()
		return nil, err
	}
	fs.observePurges()
	if fs.isPinned() {
		go func() {
			<-channel.Done()
			unpin()
		}()
	}
	return &Server{fs}, nil
}

func newMountOptions(config Config) fuse.MountOptions {
	options := fuse.MountOptions{
		Name: "pumalo", FsName: config.SocketPath, AllowOther: os.Geteuid() == 0, Options: []string{"default_permissions"},
		MaxBackground:        maxBackgroundRequests,
		EnableSymlinkCaching: true,
		ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH, // It would count as a stacking level under overlayfs.
		Logger:               slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		// A lock can move a file to a shorter version. With explicit control, read would keep using the old size.
		ExplicitDataCacheControl: config.PinnedIndex != 0,
	}
	if config.PinnedIndex != 0 {
		options.Options, options.FsName = append(options.Options, "ro"), fmt.Sprintf("%s@%d", config.SocketPath, config.PinnedIndex)
	} else {
		// The kernel could not keep the entries of a READDIRPLUS, because files have no entry timeout.
		options.EnableLocks, options.DisableReadDirPlus = true, true
	}
	return options
}

// Close keeps the unsaved writes, and makes every later call fail with ENOTCONN. The mount stays in place, so that its
// mount point does not become an empty directory; ReleaseMountPoint removes it.
func (s *Server) Close() error {
	s.fs.kernel.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return s.fs.stop(ctx)
}

// Wait returns once the file system is unmounted and its last descriptor is closed.
func (s *Server) Wait() { <-s.fs.kernel.Done() }
