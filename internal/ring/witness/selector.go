package witness

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// MaxCount is the number of witnesses in a cluster that has enough peers.
	MaxCount = 15

	probeTimeout = time.Second
	// maxMissCount is the number of consecutive probes without an answer at which a witness is replaced.
	maxMissCount = 2

	candidateLifetime = 5 * announceInterval
	// absentAlwaysOnLifetime is how long the last always-on peer stays a witness after it has stopped.
	absentAlwaysOnLifetime = time.Hour
)

// Selector is a member's list of the peers that can be witnesses. It is safe for concurrent use.
type Selector struct {
	// Changed is notified when a peer has become a candidate, or has withdrawn.
	Changed goroutine.Signal

	transport rpc.Transport

	mutex      sync.Mutex
	candidates map[string]*candidate // by name
	// alwaysOnAbsenceTime is since when no always-on witness has answered, or zero.
	alwaysOnAbsenceTime time.Time
}

type candidate struct {
	peer      *ringpb.Participant // immutable; it has the incarnation that answered last
	heardTime time.Time
	missCount int
}

// NewSelector registers the handler of announcements on transport.
func NewSelector(transport rpc.Transport) *Selector {
	s := &Selector{Changed: goroutine.NewSignal(), transport: transport, candidates: map[string]*candidate{}}
	rpc.Handle(transport, ringpb.MethodAnnounceWitness, s.handleAnnouncement)
	return s
}

func (s *Selector) handleAnnouncement(_ context.Context, caller *rpc.Caller, peer *ringpb.Participant) (*ringpb.Empty, error) {
	if peer.Name != caller.Name || peer.Address == "" {
		return nil, errkind.Invalid.Errorf("peer %q announced witness %q at %q, expected its own name and an address", caller.Name, peer.Name, peer.Address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.candidates, func(_ string, known *candidate) bool { return time.Since(known.heardTime) > candidateLifetime })
	if known := s.candidates[peer.Name]; known != nil && known.missCount == 0 {
		peer.Incarnation = known.peer.Incarnation
	} else {
		s.Changed.Notify()
	}
	s.candidates[peer.Name] = &candidate{peer: peer, heardTime: time.Now()}
	return &ringpb.Empty{}, nil
}

// ProbePeers records which of peers answer, and in which incarnation. It also keeps the connections to them open, so that
// a new leader can exclude its predecessor in one round trip.
func (s *Selector) ProbePeers(ctx context.Context, peers []*ringpb.Participant) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	goroutine.RunInParallel(peers, func(peer *ringpb.Participant) {
		s.mutex.Lock()
		probed := s.getCandidateLocked(peer).peer
		s.mutex.Unlock()
		var response ringpb.Participant
		err := s.transport.Call(ctx, probed.Address, ringpb.MethodProbeWitness, &ringpb.WitnessRequest{Name: probed.Name}, &response)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch known := s.getCandidateLocked(peer); {
		case errkind.Of(err) == errkind.NotFound:
			known.missCount += maxMissCount
		case err != nil:
			known.missCount++
		case known.peer.Address == probed.Address:
			known.peer, known.heardTime, known.missCount = proto.CloneOf(known.peer), time.Now(), 0
			known.peer.Incarnation = response.Incarnation
		}
	})
}

func (s *Selector) getCandidateLocked(peer *ringpb.Participant) *candidate {
	if s.candidates[peer.Name] == nil {
		s.candidates[peer.Name] = &candidate{peer: peer, heardTime: time.Now()}
	}
	return s.candidates[peer.Name]
}

// getAddress returns the address that witness has announced last.
func (s *Selector) getAddress(witness *ringpb.Participant) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getCandidateLocked(witness).peer.Address
}

// IsReachable reports whether the listed incarnation of witness answered its last probe.
func (s *Selector) IsReachable(witness *ringpb.Participant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.getCandidateLocked(witness)
	return known.missCount == 0 && cmp.Or(known.peer.Incarnation, witness.Incarnation) == witness.Incarnation
}

// SelectWitnesses returns the successors of current, which ProbePeers has just probed, in the order of their names. It
// replaces those that are absent, and prefers always-on peers, and then different zones.
func (s *Selector) SelectWitnesses(ctx context.Context, current []*ringpb.Participant) []*ringpb.Participant {
	kept := s.listAnswering(current, maxMissCount)
	additions := s.proposeAdditions(kept)
	s.ProbePeers(ctx, additions)
	selected := slices.Concat(kept, s.listAnswering(additions, 1))
	selected = append(selected, s.retainLastAlwaysOn(current, selected)...)
	slices.SortStableFunc(selected, compareAlwaysOn)
	selected = selected[:min(len(selected), getCountLimit(CountAlwaysOn(selected)))]
	slices.SortFunc(selected, func(first, second *ringpb.Participant) int { return strings.Compare(first.Name, second.Name) })
	return selected
}

// CountAlwaysOn returns the number of always-on peers among witnesses.
func CountAlwaysOn(witnesses []*ringpb.Participant) (count int) {
	for _, witness := range witnesses {
		if witness.IsAlwaysOn {
			count++
		}
	}
	return count
}

// getCountLimit returns the most witnesses of which the always-on ones are half, so that they alone can exclude a member
// that stays away after a shutdown. If there are three or more, one of them may stay away too.
func getCountLimit(alwaysOnCount int) int {
	if alwaysOnCount == 0 {
		return MaxCount
	}
	return min(MaxCount, 2*max(alwaysOnCount-1, min(alwaysOnCount, 2)))
}

// retainLastAlwaysOn returns an absent always-on peer of current if selected has none. Otherwise a shutdown that begins with
// the always-on peers would leave only witnesses that do not return.
func (s *Selector) retainLastAlwaysOn(current, selected []*ringpb.Participant) []*ringpb.Participant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(current, func(witness *ringpb.Participant) bool {
		return witness.IsAlwaysOn && !slices.ContainsFunc(selected, func(other *ringpb.Participant) bool { return other.Name == witness.Name })
	})
	if index < 0 || CountAlwaysOn(selected) > 0 {
		s.alwaysOnAbsenceTime = time.Time{}
		return nil
	}
	if s.alwaysOnAbsenceTime = cmp.Or(s.alwaysOnAbsenceTime, time.Now()); time.Since(s.alwaysOnAbsenceTime) > absentAlwaysOnLifetime {
		return nil
	}
	s.getCandidateLocked(current[index]).heardTime = time.Now() // so that its missCount is kept
	return current[index : index+1]
}

// listAnswering returns the newest descriptions of those of peers that have missed fewer than missLimit probes.
func (s *Selector) listAnswering(peers []*ringpb.Participant, missLimit int) (answering []*ringpb.Participant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range peers {
		if known := s.getCandidateLocked(peer); known.missCount < missLimit && known.peer.Incarnation != 0 {
			answering = append(answering, known.peer)
		}
	}
	return answering
}

// compareAlwaysOn sorts always-on peers first.
func compareAlwaysOn(first, second *ringpb.Participant) int {
	switch {
	case first.IsAlwaysOn == second.IsAlwaysOn:
		return 0
	case first.IsAlwaysOn:
		return -1
	}
	return 1
}

// proposeAdditions returns the candidates that would fill the vacancies in kept, or replace a witness that is not always on.
func (s *Selector) proposeAdditions(kept []*ringpb.Participant) (additions []*ringpb.Participant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := maps.Clone(s.candidates)
	zoneCounts, alwaysOnCount := map[string]int{}, 0
	countWitness := func(witness *ringpb.Participant) {
		if zoneCounts[witness.Zone]++; witness.IsAlwaysOn {
			alwaysOnCount++
		}
	}
	for _, witness := range kept {
		delete(remaining, witness.Name)
		countWitness(witness)
	}
	pool := slices.Collect(maps.Values(remaining))
	rand.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	for alwaysOnCount < MaxCount {
		if len(kept)+len(additions) >= getCountLimit(alwaysOnCount) {
			pool = slices.DeleteFunc(pool, func(known *candidate) bool { return !known.peer.IsAlwaysOn })
		}
		if len(pool) == 0 {
			break
		}
		best := slices.MinFunc(pool, func(first, second *candidate) int {
			return cmp.Or(first.missCount-second.missCount, compareAlwaysOn(first.peer, second.peer), zoneCounts[first.peer.Zone]-zoneCounts[second.peer.Zone])
		})
		pool = slices.DeleteFunc(pool, func(known *candidate) bool { return known == best })
		additions = append(additions, best.peer)
		countWitness(best.peer)
	}
	return additions
}
