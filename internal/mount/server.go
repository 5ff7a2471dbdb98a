// Package mount serves the live tree of a namespace to the kernel through FUSE. Package pinned serves read-only mounts,
// and packages nodes and treefs have what both need.
//
// The kernel cannot hold a lease, so in the current tree it caches only what the daemon can check or what never
// changes. Entries of files and missing names have no timeout, so each call that names one reaches the daemon. The
// entries and attributes of directories are cached under the peer's leases (cached_entries.go, directory_attributes.go).
// Package openfile decides which kernel inode shows a version of a file, and when writes are saved. History is
// immutable, and cached unless its permissions have changed (treefs/past.go).
package mount

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/mounttable"
)

const (
	// stopTimeout leaves the rest of node.ShutdownTimeout to the services that stop afterwards.
	stopTimeout = 10 * time.Second
	// stopGracePeriod is how long a stop lets the saves in progress wait for the cluster.
	stopGracePeriod = 3 * time.Second
)

// FileSystemType is the type of a mount in the kernel's mount table.
const FileSystemType = mounttable.FileSystemType

// LiveConfig is what the live mount has beyond a pinned one.
type LiveConfig struct {
	// SpoolDirectory and DiskKey are as in openfile.Config.
	SpoolDirectory string
	DiskKey        *encryption.DiskKey

	// IsRelativeTime reports whether a name under .pumalo/at moves with the clock.
	IsRelativeTime func(when string) bool
	// ListSnapshotNames returns the entries of .pumalo/at in byte order.
	ListSnapshotNames func(ctx context.Context) ([]string, error)
	// HoldName returns how long the kernel may keep the entry of a directory.
	HoldName func(directory id.Identity) time.Duration
	// WatchPointer returns how long the kernel may keep the attributes of a directory, as lease.Cache.WatchPointer does.
	WatchPointer func(directory id.Identity, version id.Version, watcherID uint64, invalidate func()) time.Duration
	// SleepStatesPath lists the ways in which the machine can suspend. The default is /sys/power/state.
	SleepStatesPath string

	Metrics prometheus.Registerer
}

// Server is a mounted file system.
type Server struct {
	fs *fileSystem
}

// Mount mounts the tree at config.Directory, replacing the mount of a dead daemon there. A mount by root is open
// to all users, subject to each file's permissions; any other is open only to the user who made it.
func Mount(config treefs.Config, liveConfig LiveConfig) (server *Server, err error) {
	if err := CheckAvailable(); err != nil {
		return nil, err
	}
	if err := checkCallersVisible(config.Directory); err != nil {
		return nil, err
	}
	fs := newFileSystem(config, liveConfig)
	if err := fs.Kernel.UseKeeper(config.Keeper); err != nil {
		return nil, err
	}
	if fs.openFiles, err = fs.newOpenFileTable(); err != nil {
		return nil, err
	}
	fs.restoreState(new(fusechannel.Inheritance))
	if err := ReplaceDeadMount(config.Directory, fs.Kernel.Mount); err != nil {
		return nil, err
	}
	fs.ObservePurges()
	mounted, err := readMountRecord(config.Directory)
	fs.Kernel.Journal.Save(new(journal.Record), journal.KindLiveMount, 0, mounted.codeFields)
	return &Server{fs}, err
}

// EnforcesACLs reports whether the mount has negotiated ACLs. Otherwise it refuses the files that have one.
func (s *Server) EnforcesACLs() bool { return s.fs.Kernel.EnforcesACLs() }

// Close keeps the unsaved writes, and makes every later call fail with ENOTCONN. The mount stays in place, so that its
// mount point does not become an empty directory; ReleaseMountPoint removes it.
func (s *Server) Close() error {
	s.fs.Kernel.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return s.fs.stop(ctx)
}
