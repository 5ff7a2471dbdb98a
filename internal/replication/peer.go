package replication

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A peer that fails or is slow is avoided for a period that doubles with each repetition, within these bounds.
const (
	minimumBackoff = 100 * time.Millisecond
	maximumBackoff = 5 * time.Second
)

// peer is what this node has observed of one contact. There is one per contact, so pointers are comparable.
type peer struct {
	overlay.Contact
	encoded                   *replicationpb.Contact
	readBackoff, writeBackoff backoff
	lanes                     [laneCount]sendLane
}

func (s *Service) getPeer(contact overlay.Contact) *peer {
	known, isKnown := s.peers.Load(contact)
	if !isKnown {
		known, _ = s.peers.LoadOrStore(contact, &peer{Contact: contact, encoded: encodeContact(contact)})
	}
	return known.(*peer)
}

// isIndependent reports whether a copy on candidate counts in addition to the copies on others.
func (s *Service) isIndependent(candidate *peer, others []*peer) bool {
	return !slices.ContainsFunc(others, func(other *peer) bool {
		return other.ID == candidate.ID || !s.config.AllowSameMachine && other.Machine != "" && other.Machine == candidate.Machine
	})
}

// countCopies returns how many of holders are independent of each other.
func (s *Service) countCopies(holders []*peer) int {
	count := 0
	for index, holder := range holders {
		if s.isIndependent(holder, holders[:index]) {
			count++
		}
	}
	return count
}

// callPeer calls target, and records a transport failure.
func (s *Service) callPeer(ctx context.Context, target *peer, method *rpc.Method, request, response rpc.Message) error {
	err := s.config.Transport.Call(ctx, target.Address, method, request, response)
	if errors.Is(err, rpc.ErrTransport) && ctx.Err() == nil {
		now := s.getUptime()
		target.readBackoff.recordFailure(now)
		target.writeBackoff.recordFailure(now)
		s.config.Overlay.ReportFailure(target.Address)
	}
	return err
}

// getUptime is the service's monotonic clock.
func (s *Service) getUptime() time.Duration { return time.Since(s.startTime) }

// backoff is a period during which other peers are preferred. It never forbids a call. Times are uptimes.
type backoff struct {
	endTime, duration atomic.Int64
}

func (b *backoff) isActive(now time.Duration) bool { return int64(now) < b.endTime.Load() }

func (b *backoff) recordFailure(now time.Duration) {
	if !b.isActive(now) {
		duration := min(max(2*time.Duration(b.duration.Load()), minimumBackoff), maximumBackoff)
		b.duration.Store(int64(duration))
		b.endTime.Store(int64(now + duration))
	}
}

func (b *backoff) recordSuccess() {
	if b.duration.Load() != 0 {
		b.duration.Store(0)
		b.endTime.Store(0)
	}
}

// latencyEstimator smooths latencies as TCP does (RFC 6298). Concurrent samples may overwrite each other.
type latencyEstimator struct {
	mean, deviation atomic.Int64
}

func (e *latencyEstimator) initialize(upperBound time.Duration) {
	e.deviation.Store(int64(upperBound / 4))
}

func (e *latencyEstimator) addSample(latency time.Duration) {
	mean, deviation := e.mean.Load(), e.deviation.Load()
	difference := int64(latency) - mean
	e.mean.Store(mean + difference/16)
	e.deviation.Store(deviation + (max(difference, -difference)-deviation)/16)
}

// getUpperBound returns a latency that few calls exceed.
func (e *latencyEstimator) getUpperBound() time.Duration {
	return time.Duration(2*e.mean.Load() + 4*e.deviation.Load())
}

func comparePeers(a, b *peer) int { return bytes.Compare(a.ID[:], b.ID[:]) }

// memberSetKey identifies a set of peers: the XOR of their node IDs.
type memberSetKey overlay.ID

func (k *memberSetKey) addMember(member *peer) { subtle.XORBytes(k[:], k[:], member.ID[:]) }

func getMemberSetKey(members []*peer) (key memberSetKey) {
	for _, member := range members {
		key.addMember(member)
	}
	return key
}
