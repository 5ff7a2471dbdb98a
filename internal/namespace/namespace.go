// Package namespace gives the tree POSIX semantics: paths, permissions, directory operations, and updates that
// name the content that they replace. Package openfile and the local API build on it.
package namespace

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

// DefaultTimeout is how long work that has no caller's deadline waits through a failover.
const DefaultTimeout = 30 * time.Second

// Config holds the dependencies of a Namespace.
type Config struct {
	Tree *tree.Tree
	// Transport reaches the owner of a contended directory. Overlay has this peer's name.
	Transport rpc.Transport
	Overlay   *overlay.Node
	// GetRetention returns the ring's retention period.
	GetRetention func(context.Context) (time.Duration, error)
	// MountDirectory is where the workstation shows the tree, and empty if it does not.
	MountDirectory string
	// DefersCreates reports whether every peer knows deferred creates. Nil means true.
	DefersCreates func() bool
	// GetLoad returns the pointer.DirectoryClaim.Load of this machine. Nil means zero.
	GetLoad func() float32
	// GetStolenShare is slowness.StealMeter.GetStolenShare. Nil means zero.
	GetStolenShare func() float32
	// RepeatErasure is gc.Collector.RepeatErasure. Nil means that nothing is erased.
	RepeatErasure func(context.Context) error
	// ACLMarkerPath is as in acl.NewSetting.
	ACLMarkerPath string
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Namespace is one peer's POSIX view of the tree. It is safe for concurrent use.
type Namespace struct {
	Config
	// Locks has this peer's flock and fcntl locks.
	Locks *filelock.Client
	// Policy enforces checkouts and quotas.
	Policy *policy.Enforcer
	// ACLs says whether the cluster has enabled them.
	ACLs *acl.Setting

	host string
	// lifetime ends at Close, and with it all background work.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	batches         batchTable
	batchMetrics    *batchMetrics
	recalls         recallTable
	openVersions    openVersionTable
	rules           ruleCache
	conflictLimiter conflictLimiter
	outage          ringOutage
	// failedOwners has, for a directory, the last owner whose call failed, busyOwners the last that asked for stored roots,
	// and origins the last peer that asked this one to commit an operation on it.
	failedOwners, busyOwners, origins *boundedcache.Cache[id.Identity, peerObservation]
	claims                            singleflight.Group
	nextOfferTime                     atomic.Int64 // see offerToReplace, in Unix nanoseconds
	successorDelay                    successorDelay
	claimLatencies                    claimLatencies
	owned                             ownedDirectories
	// forwardedRequests has a key for the pointer.RequestID of each operation that this peer is batching for another.
	forwardedRequests sync.Map
	removedNames      *removedNameCache
	deletedHolders    *deletedHolderCache
}

// New returns a Namespace and registers its RPC handlers.
func New(config Config) *Namespace {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.DefersCreates == nil {
		config.DefersCreates = func() bool { return true }
	}
	if config.GetLoad == nil {
		config.GetLoad = func() float32 { return 0 }
	}
	if config.GetStolenShare == nil {
		config.GetStolenShare = func() float32 { return 0 }
	}
	n := &Namespace{Config: config, host: config.Overlay.Self().Name, failedOwners: newPeerObservations(), busyOwners: newPeerObservations(), origins: newPeerObservations()}
	n.lifetime, n.stop = context.WithCancel(context.Background())
	n.Policy, n.ACLs = policy.New(config.Tree, config.Metrics), acl.NewSetting(config.Tree.Ring, config.ACLMarkerPath)
	n.removedNames, n.deletedHolders = newRemovedNameCache(), newDeletedHolderCache()
	n.batches.initialize()
	n.owned.mergers = map[id.Identity]*tree.LogMerger{}
	n.batchMetrics = newBatchMetrics(config.Metrics)
	n.recalls.running = map[uint64]*recall{}
	n.openVersions.initialize()
	n.Locks = filelock.New(filelock.Config{Ring: config.Tree.Ring, Transport: config.Transport, Logger: config.Logger})
	rpc.Handle(config.Transport, applyOperationMethod, n.handleForwardedOperation)
	rpc.Handle(config.Transport, applyFencedOperationMethod, n.handleForwardedOperation)
	rpc.Handle(config.Transport, getContentionMethod, n.handleContentionRequest)
	rpc.Handle(config.Transport, storeBlocksMethod, n.handleStoreBlocks)
	rpc.Handle(config.Transport, recallMethod, n.handleRecall)
	return n
}

// Close releases this peer's locks, and stops background work. Pins then expire.
func (n *Namespace) Close() {
	n.Locks.Close()
	n.stop()
	n.background.Wait()
}

// GetAuthor returns the author that versions made with credentials record.
func (n *Namespace) GetAuthor(credentials *Credentials) tree.Author {
	return tree.Author{User: credentials.User, Host: n.host}
}
