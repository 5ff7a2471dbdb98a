package overlay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
)

const (
	joinTopic = "overlay.join"

	// admissionTimeout is long because a joiner queues behind the other joiners that share its prefix.
	admissionTimeout = 30 * time.Second

	// maxSeedCount seeds are tried in one attempt, a new one after each failure and each seedInterval.
	maxSeedCount = 64
	seedInterval = 200 * time.Millisecond

	// maxJoinParticipantCount bounds the work of one join. Probes inform any further nodes shortly afterwards.
	maxJoinParticipantCount = 128

	// joinTransferTimeout limits the wait for pointers to move to a joiner. The pointer loop moves the rest.
	joinTransferTimeout = time.Second
)

// Join enters the overlay of any seed, and retries until ctx ends. If no seed answers and Config.MayBootstrap agrees,
// it forms a new overlay instead. When Join returns, every reachable node whose table lacked this prefix has this node,
// and the pointers whose root it became have moved to it.
//
// Concurrent joins are ordered by two rules. A route waits at a node that is still joining, so a surrogate always has
// a complete table. Every node that learns of a joiner tells it of the joiners before it, which it then contacts.
func (n *Node) Join(ctx context.Context) error {
	if n.isJoined() {
		return nil
	}
	err := n.retryWithBackoff(ctx, func(ctx context.Context) error {
		gateway, err := n.findGateway(ctx, n.listSeeds())
		if err == nil && n.config.IsLeaf {
			return n.attachLeaf(ctx, gateway)
		} else if err == nil {
			return n.joinThrough(ctx, gateway)
		}
		if n.config.MayBootstrap != nil && ctx.Err() == nil && n.config.MayBootstrap(ctx) {
			n.config.Logger.Info("forming a new overlay", "reason", err)
			n.isRefusing.Store(false)
			return nil
		}
		return err
	})
	if err != nil {
		return errkind.Unavailable.Errorf("join the overlay: %w", err)
	}
	n.markJoined()
	return nil
}

func (n *Node) listSeeds() []string {
	if n.config.Seeds == nil {
		return nil
	}
	isSelf := func(address string) bool { return address == n.self.Address }
	return selectRandom(slices.DeleteFunc(slices.Clone(n.config.Seeds()), isSelf), maxSeedCount)
}

// findGateway returns the first joined node that answers at one of addresses.
func (n *Node) findGateway(ctx context.Context, addresses []string) (*member, error) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	gateways, failures, failureSignal := make(chan *member, len(addresses)), make(chan error, len(addresses)), goroutine.NewSignal()
	for index, address := range addresses {
		if index > 0 && !failureSignal.WaitWithTimeout(ctx, seedInterval) {
			break
		}
		probes.Go(func() {
			responder, _, err := n.sendProbe(ctx, address, maximumProbeTimeout, &overlaypb.ProbeRequest{})
			if err == nil && responder.ID == n.self.ID {
				err = fmt.Errorf("the node at %s has this node's ID %s", address, n.self.ID)
			}
			if err != nil {
				failures <- err
				failureSignal.Notify()
				return
			}
			gateways <- responder
			cancel()
		})
	}
	probes.Wait()
	switch {
	case len(gateways) > 0:
		return <-gateways, nil
	case len(failures) > 0:
		return nil, fmt.Errorf("none of %d seeds answered: %w", len(addresses), <-failures)
	}
	return nil, errkind.Unavailable.Errorf("no seed address is known")
}

// findSurrogate routes to this node's own ID from gateway. The node at the end of the route admits this one.
func (n *Node) findSurrogate(ctx context.Context, gateway *member) (surrogate *member, wasKnown bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	request := &overlaypb.FindRootRequest{TargetSession: gateway.session, Key: n.self.ID[:], Joiner: n.self.encode()}
	var response overlaypb.FindRootResponse
	// Unlike callMember, this must not probe: the gateway would learn of this node before its admission.
	if err := n.config.Transport.Call(ctx, gateway.Address, findRootMethod, request, &response); err != nil {
		return nil, false, err
	}
	if response.Root == nil {
		return nil, false, newRouteError(ctx, "find a surrogate through "+gateway.Name)
	}
	surrogate, err = decodeMember(response.Root)
	return surrogate, response.WasJoinerKnown, err
}

// admitJoiner adds joiner to the table of its surrogate, so that later joiners with its prefix are routed to it.
func (n *Node) admitJoiner(joiner *member, response *overlaypb.FindRootResponse) error {
	n.mu.Lock() // orders the joiners that compete for one slot
	defer n.mu.Unlock()
	if n.table.findNextHop(joiner.ID, []ID{joiner.ID}) != n.self {
		response.Root = nil
		return errkind.Unavailable.Errorf("another node took the slot of joiner %s", joiner.Name)
	}
	response.WasJoinerKnown = n.table.addSender(joiner, false)
	return nil
}

func (n *Node) joinThrough(ctx context.Context, gateway *member) error {
	surrogate, _, err := n.findSurrogate(ctx, gateway)
	// After a lost admission, other joiners may be waiting here while this node's next attempt waits for them.
	n.isRefusing.Store(err != nil)
	if err != nil {
		return err
	}
	prefixLength := countSharedDigits(n.self.ID, surrogate.ID)
	participants, err := n.exchangeWith(ctx, surrogate, &overlaypb.ProbeRequest{JoinPrefixLength: uint32(prefixLength + 1)})
	if err != nil {
		n.isRefusing.Store(true)
		return err
	}
	// While fewer than slotSize other nodes have the prefix, the nodes with a shorter one need this node as a backup.
	closest := selectClosest(append(n.table.listNeighbors(0), surrogate), n.self.ID, slotSize+1) // has the surrogate twice
	boundary := closest[len(closest)-1]
	if countSharedDigits(n.self.ID, boundary.ID) > prefixLength {
		boundary = surrogate
	}
	prefixLength = countSharedDigits(n.self.ID, boundary.ID)
	informed := n.announceJoin(ctx, surrogate, boundary, &participants)

	// The multicast misses concurrent joiners, which are contacted directly until they name no further one.
	for len(informed) < maxJoinParticipantCount {
		var targets []*member
		for _, participant := range participants {
			if !informed[participant.ID] && countSharedDigits(n.self.ID, participant.ID) >= prefixLength && len(informed) < maxJoinParticipantCount {
				informed[participant.ID] = true
				targets = append(targets, participant)
			}
		}
		if participants = nil; len(targets) == 0 {
			break
		}
		var mutex sync.Mutex
		goroutine.RunInParallel(targets, func(target *member) {
			suggestions, _ := n.exchangeWith(ctx, target, &overlaypb.ProbeRequest{JoinPrefixLength: uint32(prefixLength + 1)})
			mutex.Lock()
			defer mutex.Unlock()
			participants = append(participants, suggestions...)
		})
	}
	return ctx.Err()
}

// announceJoin multicasts this node to the nodes that share as many digits with it as boundary does. It returns those
// that acknowledged, and appends the nodes that they named to participants.
func (n *Node) announceJoin(ctx context.Context, surrogate, boundary *member, participants *[]*member) map[ID]bool {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	informed := map[ID]bool{n.self.ID: true}
	payload, _ := (&overlaypb.MemberList{Members: []*overlaypb.Member{n.self.encode(), boundary.encode()}}).MarshalVT()
	response, err := n.delegateMulticast(ctx, surrogate, countSharedDigits(n.self.ID, boundary.ID), joinTopic, payload)
	if err != nil {
		return informed // the direct contacts take the multicast's place
	}
	for _, reply := range response.Replies {
		if members, err := decodeMemberList(reply.Payload); err == nil && len(members) > 0 {
			informed[members[0].ID] = true
			n.table.addSuggestions(members, false)
			*participants = append(*participants, members...)
		}
	}
	return informed
}

// handleJoinAnnouncement receives a joiner and its boundary, and replies with this node and the other participants.
func (n *Node) handleJoinAnnouncement(ctx context.Context, payload []byte) []byte {
	members, err := decodeMemberList(payload)
	if err != nil || len(members) != 2 {
		return nil
	}
	joiner, boundary := members[0], members[1]
	n.table.addSender(joiner, false)
	participants := append([]*member{n.self}, n.listJoinParticipants(joiner.ID, countSharedDigits(joiner.ID, boundary.ID))...)
	ctx, cancel := context.WithTimeout(ctx, joinTransferTimeout)
	defer cancel()
	n.transferPointers(ctx)
	reply, _ := (&overlaypb.MemberList{Members: mapSlice(participants, (*member).encode)}).MarshalVT()
	return reply
}

func decodeMemberList(data []byte) ([]*member, error) {
	var list overlaypb.MemberList
	if err := list.UnmarshalVT(data); err != nil {
		return nil, err
	}
	return decodeSlice(list.Members, decodeMember)
}

// listJoinParticipants returns the known nodes that share prefixLength digits with joiner, closest first. Recent
// joiners are among the backpointers even if their slot is full.
func (n *Node) listJoinParticipants(joiner ID, prefixLength int) []*member {
	participants := slices.DeleteFunc(n.table.listNeighbors(suggestedBackpointerAge), func(neighbor *member) bool {
		return neighbor.ID == joiner || countSharedDigits(joiner, neighbor.ID) < prefixLength
	})
	return selectClosest(participants, joiner, maxJoinParticipantCount)
}

func selectClosest(members []*member, origin ID, limit int) []*member {
	slices.SortFunc(members, func(a, b *member) int { return compareDistance(origin, a.ID, b.ID) })
	return members[:min(limit, len(members))]
}
