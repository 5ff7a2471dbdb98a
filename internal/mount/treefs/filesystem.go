// Package treefs has what the live file system (package mount) and the read-only one (package pinned) share: the context
// and the errors of a request, attributes, listings, reads, past trees and purges.
package treefs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/taskstats"
	"github.com/pumalo/pumalo/internal/tree"
)

// maxBackgroundRequests bounds the unanswered READs of the kernel's readahead. At the limit every further one waits, even for
// a cached file, so it exceeds what the threads of a render node can have waiting for the network.
const maxBackgroundRequests = 4096

// Config describes a mount of either kind.
type Config struct {
	Directory string
	Namespace *namespace.Namespace
	Profiles  *profile.Service
	// CacheBytes is the size of the larger cache, which bounds readahead. Zero stands for a large one.
	CacheBytes int64
	// SocketPath is shown as the mount's source, which is how commands find the peer of a path. A pinned
	// mount appends @ and its index.
	SocketPath string

	// ResolveWhen returns the commit index that a name under .pumalo/at stands for.
	ResolveWhen func(ctx context.Context, when string) (id.CommitIndex, error)
	// GetCapacity returns the cluster's space for file data.
	GetCapacity func(ctx context.Context) (totalBytes, freeBytes int64, err error)
	// GetQuotaCapacity is quota.Service.GetCapacity.
	GetQuotaCapacity func(context.Context, *namespace.Credentials, id.Identity) (limitBytes, freeBytes int64, hasQuota bool)

	// Timeout is how long a call waits through a failover. The default is namespace.DefaultTimeout.
	Timeout time.Duration

	// Keeper, if not nil, lets the mount outlive this process.
	Keeper *keeper.Client

	Activity       *activity.Recorder
	TaskStatistics *taskstats.Registry
	Logger         *slog.Logger
}

// NewMountOptions returns the options that every mount has.
func (c Config) NewMountOptions() fuse.MountOptions {
	return fuse.MountOptions{
		Name: "pumalo", FsName: c.SocketPath, AllowOther: os.Geteuid() == 0, Options: []string{"default_permissions"},
		EnableAcl:            c.Namespace != nil && c.Namespace.ACLs.IsKnownEnabled(),
		MaxBackground:        maxBackgroundRequests,
		EnableSymlinkCaching: true,
		ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH, // It would count as a stacking level under overlayfs.
		Logger:               slog.NewLogLogger(cmp.Or(c.Logger, slog.Default()).Handler(), slog.LevelWarn),
	}
}

// FileSystem is the common part of a file system whose inodes have a State. That file system sets the fields from Kernel on.
type FileSystem[State any] struct {
	fuse.RawFileSystem // answers ENOSYS
	Config
	Tree *tree.Tree
	// Lifetime ends the requests that still wait when the peer stops.
	Lifetime    context.Context
	EndLifetime context.CancelFunc

	Kernel *fusechannel.Channel
	Inodes *nodes.Table[State]
	// GetPastInodeNumber returns the st_ino of a node in a past tree.
	GetPastInodeNumber func(tree.Node, nodes.PastView) uint64

	// Accesses and predictor are set by StartPredictions.
	Accesses  *profile.Recorder
	predictor *readahead.Predictor

	threads  *otter.Cache[fuse.Caller, *Thread]
	failures *prometheus.CounterVec
}

// Initialize applies the defaults of config. registerer may be nil.
func (fs *FileSystem[State]) Initialize(config Config, registerer prometheus.Registerer) {
	config.Timeout, config.Logger = cmp.Or(config.Timeout, namespace.DefaultTimeout), cmp.Or(config.Logger, slog.Default())
	fs.RawFileSystem, fs.Config, fs.Tree = fuse.NewDefaultRawFileSystem(), config, config.Namespace.Tree
	fs.Lifetime, fs.EndLifetime = context.WithCancel(context.Background())
	fs.threads = otter.Must(&otter.Options[fuse.Caller, *Thread]{MaximumSize: MaxCachedThreads})
	fs.failures = promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "pumalo_mount_failures_total", Help: "Calls on the mount that failed with EIO, ENOSPC or ESTALE.",
	}, []string{"errno"})
}

func (fs *FileSystem[State]) String() string { return "pumalo" }

// Begin initializes r for the request with header. It reports false if the request's inode is unknown.
func (fs *FileSystem[State]) Begin(r *Request[State], interrupt <-chan struct{}, header *fuse.InHeader, operation string) bool {
	r.fs, r.Operation, r.Caller, r.interrupt, r.deadline = fs, operation, header.Caller, interrupt, time.Now().Add(fs.Timeout)
	r.ID, r.Inode = header.Unique, fs.Inodes.Get(header.NodeId)
	return r.Inode != nil
}

// ClassifyCancellation keeps EINTR for a caller that has received a signal.
func (r *Request[State]) ClassifyCancellation(err error) error {
	if errkind.Of(err) == errkind.Canceled && (r.Err() == nil || r.fs.Lifetime.Err() != nil) {
		return errkind.Unavailable.Errorf("the peer is stopping: %w", err)
	}
	return err
}

// ReportError returns the status for the request's result, and logs a failure. A bare errno is a deliberate answer to the kernel.
func (r *Request[State]) ReportError(err error) fuse.Status {
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // A wrapped errno belongs to a socket or disk.
		return fuse.Status(errno)
	}
	fs, errno := r.fs, errkind.Of(err).Errno()
	switch {
	case errno == syscall.EIO || errno == syscall.ENOSPC || errno == syscall.ESTALE:
		fs.failures.WithLabelValues(unix.ErrnoName(errno)).Inc()
		fs.Logger.Warn("a call on the mount failed", "operation", r.Operation, "path", fs.Inodes.GetPath(r.Inode), "uid", r.Caller.Uid, "error", err)
	case errors.Is(err, ErrMountPredatesACLs):
		fs.Logger.Warn("a call on the mount was refused", "operation", r.Operation, "path", fs.Inodes.GetPath(r.Inode), "uid", r.Caller.Uid, "error", err)
	case errno == syscall.EDQUOT || errno == syscall.EACCES && errkind.Of(err) == errkind.CheckedOut:
		fs.Logger.Info("a call on the mount was refused", "operation", r.Operation, "uid", r.Caller.Uid, "error", err)
	}
	return fuse.Status(errno)
}

// RecordActivity counts the request for `pumalo top`.
func (r *Request[State]) RecordActivity(operation activity.Operation, byteCount int) {
	if recorder := r.fs.Activity; recorder.IsRecording() {
		recorder.Record(operation, r.fs.Inodes.GetPath(r.Inode), int64(byteCount))
	}
}
