// Package overlay is a Tapestry prefix-routing overlay that maps keys to the nodes that publish them.
//
// Every key has one root: the live node whose digits follow the key's most closely, in cyclic order, digit by digit
// (surrogate routing). Each hop is strictly closer in that order, so a route never loops, even while tables disagree.
// The root is unique as long as no table has an empty slot that a live node could fill. Joins establish that
// invariant, and probes restore it after failures and partitions.
//
// A publication leaves a soft-state location pointer at every hop toward each of three roots. Every answer is a
// hint: it may name a dead publisher or omit a live one.
package overlay

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Contact describes a node. A restarted node keeps its ID, and may have a new Address.
type Contact struct {
	ID                           ID
	Name, Address, Zone, Machine string
}

// Location is one publisher of a key, with the value that it published.
type Location struct {
	Contact Contact
	Value   byte
}

// Publication is a key that this node publishes. Value is opaque to the overlay.
type Publication struct {
	Key   ID
	Value byte
}

// Config configures a Node. Zero durations select the defaults.
type Config struct {
	Self      Contact
	Transport rpc.Transport

	// Seeds returns addresses of other nodes, and may include this one. It is called by Join, and then at
	// intervals that grow from one second to two minutes, to detect an overlay that formed separately. It may be nil.
	Seeds func() []string

	// MayBootstrap is called when no seed answers, and reports whether Join may form a new overlay. Nil means never.
	// Overlays that share a seed merge later.
	MayBootstrap func(context.Context) bool

	// IsLeaf keeps this node out of all other nodes' tables (leaf.go). It must not publish, and MayBootstrap must return false.
	IsLeaf bool
	// ListLeaves returns the leaves that may be running. Nil means that there are none.
	ListLeaves func(context.Context) ([]Contact, error)

	// ProbeInterval is the period of an idle node's single liveness probe. The default is 2 seconds.
	ProbeInterval time.Duration

	// RepublishInterval is the period at which publications are refreshed. A pointer expires after two and a half
	// periods. The default is 5 minutes.
	RepublishInterval time.Duration

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Node is one participant in the overlay. It is safe for concurrent use.
type Node struct {
	config  Config
	self    *member
	metrics *metrics

	table        *table
	pointers     *pointerStore
	publications *publicationSet

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	joined     chan struct{} // closed when Join succeeds
	markJoined func()
	isRefusing atomic.Bool // after a failed join attempt, Leave or Close, the node acts as if it were dead

	// Each loop has a wake-up channel of capacity one.
	probeSignal, positionSignal, routeSignal goroutine.Signal

	locateLatency atomic.Int64 // smoothed, in nanoseconds
	locateBudget  rpc.RetryBudget

	mu struct {
		sync.Mutex
		probes            map[uint64]*probeCall // in flight, by target session
		gateway           string                // for the next position check
		multicastHandlers map[string]MulticastHandler
		relayedMethods    map[uint32]*rpc.Method
	}
}

// New returns a node that serves on config.Transport. It is not part of an overlay until Join succeeds.
func New(config Config) *Node {
	config.ProbeInterval = cmp.Or(config.ProbeInterval, 2*time.Second)
	config.RepublishInterval = cmp.Or(config.RepublishInterval, 5*time.Minute)
	config.Self.Address = cmp.Or(config.Self.Address, config.Transport.Address())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		config:         config,
		self:           &member{Contact: config.Self, session: rand.Uint64() | 1},
		pointers:       newPointerStore(),
		publications:   newPublicationSet(),
		joined:         make(chan struct{}),
		probeSignal:    goroutine.NewSignal(),
		positionSignal: goroutine.NewSignal(),
		routeSignal:    goroutine.NewSignal(),
	}
	n.table = newTable(n.self, n.probeSignal, n.routeSignal)
	n.table.isLeaf = config.IsLeaf
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.mu.probes, n.mu.relayedMethods = map[uint64]*probeCall{}, map[uint32]*rpc.Method{}
	n.mu.multicastHandlers = map[string]MulticastHandler{joinTopic: n.handleJoinAnnouncement}
	n.markJoined = sync.OnceFunc(func() {
		close(n.joined)
		n.startTask(n.runProbeLoop)
		n.startTask(n.runPositionLoop)
		n.startTask(n.runPointerLoop)
	})
	n.metrics = newMetrics(n)
	rpc.Handle(config.Transport, probeMethod, n.handleProbe)
	rpc.Handle(config.Transport, findRootMethod, n.handleFindRoot)
	rpc.Handle(config.Transport, publishMethod, n.handlePublish)
	rpc.Handle(config.Transport, locateMethod, n.handleLocate)
	rpc.Handle(config.Transport, multicastMethod, n.handleMulticast)
	rpc.Handle(config.Transport, leaveMethod, n.handleLeave)
	rpc.Handle(config.Transport, relayMethod, n.handleRelay)
	rpc.Handle(config.Transport, callLeafMethod, n.handleLeafCall)
	return n
}

// Self returns this node's contact.
func (n *Node) Self() Contact { return n.self.Contact }

// GetNeighbors returns the routing table entries and recent backpointers that are not suspected. It makes no call.
func (n *Node) GetNeighbors() []Contact {
	return mapSlice(n.table.listNeighbors(liveBackpointerAge), func(neighbor *member) Contact { return neighbor.Contact })
}

// EstimateNodeCount returns the size of the overlay, usually within a factor of two. It makes no call.
func (n *Node) EstimateNodeCount() int { return n.table.estimateNodeCount() }

// ReportFailure hints that a call to address failed. The node there is probed, and suspected if it does not answer.
func (n *Node) ReportFailure(address string) { n.table.queueProbeByAddress(address) }

// Close stops the node without telling others, as a crash would. It leaves the transport open.
func (n *Node) Close() error {
	n.isRefusing.Store(true)
	n.mu.Lock()
	n.cancel()
	n.mu.Unlock()
	n.tasks.Wait()
	return nil
}

// startTask runs task in a goroutine that Close waits for. It reports false after Close.
func (n *Node) startTask(task func()) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.startTaskLocked(task)
}

func (n *Node) startTaskLocked(task func()) bool {
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Go(task)
	return true
}

func (n *Node) isJoined() bool {
	select {
	case <-n.joined:
		return true
	default:
		return false
	}
}

// checkSession refuses a request that was meant for another node, or for an earlier run of this one.
func (n *Node) checkSession(targetSession uint64) error {
	if targetSession != n.self.session || n.isRefusing.Load() || n.config.IsLeaf {
		return errkind.Unavailable.Errorf("node %s does not serve overlay session %016x", n.self.Name, targetSession)
	}
	return nil
}

// waitUntilJoined delays routing until the table is complete.
func (n *Node) waitUntilJoined(ctx context.Context) error {
	if !n.isJoined() {
		select {
		case <-n.joined:
		case <-n.ctx.Done():
		case <-ctx.Done():
			return errkind.Of(ctx.Err()).Errorf("node %s has not joined the overlay: %w", n.self.Name, ctx.Err())
		}
	}
	if n.ctx.Err() != nil {
		return errkind.Unavailable.Errorf("overlay node %s is closed", n.self.Name)
	}
	return nil
}

// acceptRequest admits a request that this node must route. One that a join may depend on does not wait for this
// node's own join, because joiners would wait for each other.
func (n *Node) acceptRequest(ctx context.Context, targetSession uint64, isPartOfJoin bool) error {
	if err := n.checkSession(targetSession); err != nil || isPartOfJoin {
		return err
	}
	return n.waitUntilJoined(ctx)
}
