// Package simnet is an in-memory rpc.Transport with delays, loss, partitions and link rates, for tests and the simulation.
// It encodes every message and refuses the same requests as the TLS transport. It works inside testing/synctest.
package simnet

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

// Conditions apply to each message between two different addresses.
type Conditions struct {
	MinimumDelay, MaximumDelay time.Duration // one way, uniformly distributed
	LossProbability            float64
}

// Network connects Endpoints. It is safe for concurrent use.
type Network struct {
	mutex       sync.Mutex // also guards the mutable fields of every Endpoint and link
	random      *rand.Rand
	conditions  Conditions
	endpoints   map[string]*Endpoint
	unreachable map[[2]string]bool
	links       map[linkKey]*link // only links with messages in flight
	shaper      *shaper           // nil until EnableLinkRates

	sizeHook atomic.Pointer[func(encoded []byte) int]
}

type linkKey struct {
	from, to *Endpoint
	isBulk   bool
}

// link is a FIFO queue of messages in flight. One goroutine delivers them and ends when the queue is empty.
type link struct {
	messages []message
}

type message struct {
	method      *rpc.Method
	size        int
	isResponse  bool
	arrivalTime time.Time
	deliver     func() // runs on the link's goroutine
	drop        func() // runs instead of deliver if the message is lost
	// deliverPart, unless it is nil, runs when a segment other than the last arrives. It requires EnableLinkRates.
	deliverPart func()
}

// New returns a network without delay or loss, whose random choices derive from seed.
func New(seed uint64) *Network {
	return &Network{
		random:      rand.New(rand.NewPCG(seed, 0)),
		endpoints:   map[string]*Endpoint{},
		unreachable: map[[2]string]bool{},
		links:       map[linkKey]*link{},
	}
}

// NewEndpoint attaches a node at address, which is also its Caller.Name. It panics if an open endpoint has address.
func (n *Network) NewEndpoint(address string, role rpc.Role) *Endpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.endpoints[address]; previous != nil && !previous.isClosed() {
		panic("simnet: address " + address + " is in use")
	}
	endpoint := &Endpoint{network: n, address: address, traffic: map[string]*Traffic{}, receiveTimes: map[string]time.Time{}}
	endpoint.lifetime, endpoint.endLifetime = context.WithCancel(context.Background())
	endpoint.caller = &rpc.Caller{Name: address, Role: role, Disconnected: endpoint.lifetime.Done()}
	n.endpoints[address] = endpoint
	return endpoint
}

// SetReachable sets whether messages travel from one address to another. The reverse direction is unaffected.
func (n *Network) SetReachable(from, to string, isReachable bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unreachable[[2]string{from, to}] = !isReachable
}

// Heal makes every address reachable from every other.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.unreachable)
}

// SetConditions replaces the conditions for messages sent from now on.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// SetSizeHook makes each message count as getSize(encoded) bytes, in Traffic and on links. A test can so represent a
// large payload by a small one. getSize is called concurrently, and must not modify or retain encoded.
func (n *Network) SetSizeHook(getSize func(encoded []byte) int) { n.sizeHook.Store(&getSize) }

func (n *Network) getWireSize(encoded []byte) int {
	if getSize := n.sizeHook.Load(); getSize != nil {
		return (*getSize)(encoded)
	}
	return len(encoded)
}

// findEndpoint returns the endpoint at address. isRefused reports that a connection attempt from source would be
// refused at once; across a partition a closed endpoint is indistinguishable from an open one.
func (n *Network) findEndpoint(source *Endpoint, address string) (target *Endpoint, isRefused bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target = n.endpoints[address]
	return target, target == nil || target.isClosed() && !n.unreachable[[2]string{address, source.address}]
}

func (n *Network) transmit(from, to *Endpoint, outgoing message) {
	if from.isClosed() {
		outgoing.drop()
		return
	}
	if !n.enqueue(from, to, outgoing) {
		outgoing.drop()
	}
}

// enqueue reports false if the message is lost.
func (n *Network) enqueue(from, to *Endpoint, outgoing message) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	traffic := from.getTrafficLocked(outgoing.method.Name)
	traffic.SentMessages++
	traffic.SentBytes += uint64(outgoing.size + rpc.FrameHeaderSize)

	var delay time.Duration
	if from != to {
		if from.isIsolated || to.isIsolated || n.unreachable[[2]string{from.address, to.address}] || n.random.Float64() < n.conditions.LossProbability {
			return false
		}
		delay = n.conditions.MinimumDelay + from.extraDelay + to.extraDelay
		if spread := n.conditions.MaximumDelay - n.conditions.MinimumDelay; spread > 0 {
			delay += time.Duration(n.random.Int64N(int64(spread)))
		}
		if n.shaper != nil {
			n.shaper.enqueueLocked(from, to, outgoing, delay)
			return true
		}
	}
	outgoing.arrivalTime = time.Now().Add(delay)

	key := linkKey{from: from, to: to, isBulk: outgoing.method.Bulk}
	queue := n.links[key]
	if queue == nil {
		queue = &link{}
		n.links[key] = queue
		go n.deliverMessages(key, queue)
	}
	queue.messages = append(queue.messages, outgoing)
	return true
}

func (n *Network) deliverMessages(key linkKey, queue *link) {
	for {
		n.mutex.Lock()
		if len(queue.messages) == 0 {
			delete(n.links, key)
			n.mutex.Unlock()
			return
		}
		next := queue.messages[0]
		queue.messages[0] = message{}
		queue.messages = queue.messages[1:]
		n.mutex.Unlock()

		if delay := time.Until(next.arrivalTime); delay > 0 {
			select {
			case <-time.After(delay):
			case <-key.to.lifetime.Done():
			}
		}
		if key.to.isClosed() {
			next.drop()
			continue
		}
		n.mutex.Lock()
		key.to.recordArrivalLocked(key.from, &next, next.size+rpc.FrameHeaderSize)
		n.mutex.Unlock()
		next.deliver()
	}
}
