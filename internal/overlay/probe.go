package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// Repair never exceeds maxProbesPerRound probes in each roundInterval, however many nodes fail, so that it cannot
	// feed the congestion that causes false suspicions.
	roundInterval     = 250 * time.Millisecond
	maxProbesPerRound = 8

	// deadProbePeriod is the number of probe intervals between probes of a dead node.
	deadProbePeriod = 3
)

// probeCall is a probe that concurrent callers share.
type probeCall struct {
	done    chan struct{}
	isAlive bool // valid once done is closed
}

// runProbeLoop detects failures and repairs the table. Both ride on the same message.
func (n *Node) runProbeLoop() {
	nextRoutineTime := time.Now().Add(goroutine.AddJitter(n.config.ProbeInterval))
	for routineCount := 0; n.probeSignal.WaitWithTimeout(n.ctx, time.Until(nextRoutineTime)); {
		if !time.Now().Before(nextRoutineTime) {
			routineCount++
			n.table.queueRoutineProbes(routineCount%deadProbePeriod == 0)
			nextRoutineTime = time.Now().Add(goroutine.AddJitter(n.config.ProbeInterval))
		}
		select { // the queue is about to be served
		case <-n.probeSignal:
		default:
		}
		roundEnd := time.Now().Add(roundInterval)
		for _, target := range n.table.takeQueuedProbes(maxProbesPerRound) {
			n.startProbe(target)
		}
		// An idle node sleeps through the end of the round, and so wakes once per interval.
		if n.probeSignal.WaitWithTimeout(n.ctx, time.Until(nextRoutineTime)) {
			goroutine.Sleep(n.ctx, time.Until(roundEnd))
			n.probeSignal.Notify()
		}
	}
}

// startProbe probes target in the background, unless a probe of it is in flight.
func (n *Node) startProbe(target *member) *probeCall {
	n.mu.Lock()
	defer n.mu.Unlock()
	if call := n.mu.probes[target.session]; call != nil {
		return call
	}
	call := &probeCall{done: make(chan struct{})}
	n.mu.probes[target.session] = call
	isStarted := n.startTaskLocked(func() {
		_, err := n.exchangeWith(n.ctx, target, &overlaypb.ProbeRequest{})
		call.isAlive = err == nil
		n.mu.Lock()
		delete(n.mu.probes, target.session)
		n.mu.Unlock()
		close(call.done)
	})
	if !isStarted {
		close(call.done)
	}
	return call
}

// verifyMember reports whether this run of target answers a probe before ctx ends.
func (n *Node) verifyMember(ctx context.Context, target *member) bool {
	call := n.startProbe(target)
	select {
	case <-call.done:
		return call.isAlive
	case <-ctx.Done():
		return false
	}
}

// exchangeWith completes request with a summary of the table, sends it to target, and records the outcome. It returns
// the suggestions that it received, and fails unless this run of target answered.
func (n *Node) exchangeWith(ctx context.Context, target *member, request *overlaypb.ProbeRequest) ([]*member, error) {
	request.TargetSession = target.session
	request.SlotCounts = n.table.countSlotEntries()
	request.Suspects = mapSlice(n.table.listSuspects(), encodeID)
	if n.config.IsLeaf {
		request.LeafId = n.self.ID[:]
	} else if !n.isRefusing.Load() {
		request.Sender = n.self.encode()
	}
	startTime := time.Now()
	responder, suggestions, err := n.sendProbe(ctx, target.Address, n.table.getProbeTimeout(target), request)
	if err != nil {
		if ctx.Err() == nil {
			n.metrics.failedProbes.Inc()
			n.config.Logger.Debug("overlay probe failed", "node", target.Name, "error", err)
			n.table.recordFailure(target, false)
		}
		return nil, err
	}
	if responder.ID != target.ID {
		n.table.recordFailure(target, true)
	}
	if n.table.recordAnswer(responder, time.Since(startTime)) {
		n.requestPositionCheck(responder.Address) // it may come from the other side of a partition
	}
	if n.table.addSuggestions(suggestions, n.isJoined()) && n.isJoined() {
		n.requestPositionCheck(responder.Address)
	}
	if responder.session != target.session {
		return nil, errkind.Unavailable.Errorf("overlay session %016x of node %s has ended", target.session, target.Name)
	}
	return suggestions, nil
}

// sendProbe fails once nothing has arrived from address for timeout, or after maximumProbeTimeout in all.
func (n *Node) sendProbe(ctx context.Context, address string, timeout time.Duration, request *overlaypb.ProbeRequest) (responder *member, suggestions []*member, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(timeout, maximumProbeTimeout))
	defer cancel()
	callCtx, cancelCall := context.WithCancel(ctx)
	defer cancelCall()
	watchdog := time.AfterFunc(timeout, func() {
		defer cancelCall()
		for {
			remaining := timeout - time.Since(n.config.Transport.GetLastReceiveTime(address))
			if remaining <= 0 || !goroutine.Sleep(callCtx, remaining) {
				return
			}
		}
	})
	defer watchdog.Stop()
	var response overlaypb.ProbeResponse
	if err := n.config.Transport.Call(callCtx, address, probeMethod, request, &response); err != nil {
		if callCtx.Err() != nil && ctx.Err() == nil {
			err = rpc.NewCallError(probeMethod, address, true, context.DeadlineExceeded)
		}
		return nil, nil, err
	}
	if responder, err = decodeMember(response.Responder); err != nil {
		return nil, nil, err
	}
	suggestions, err = decodeSlice(response.Suggestions, decodeMember)
	return responder, suggestions, err
}

func (n *Node) handleProbe(_ context.Context, _ *rpc.Caller, request *overlaypb.ProbeRequest) (*overlaypb.ProbeResponse, error) {
	// Until it has joined, a node answers only those that learned of this run through its admission.
	if !n.isJoined() || n.isRefusing.Load() || n.config.IsLeaf {
		if err := n.checkSession(request.TargetSession); err != nil {
			return nil, err
		}
	}
	response := &overlaypb.ProbeResponse{Responder: n.self.encode()}
	if len(request.LeafId) > 0 {
		var err error
		response.Suggestions, err = n.suggestToLeaf(request)
		return response, err
	} else if request.Sender == nil {
		return response, nil
	}
	sender, err := decodeMember(request.Sender)
	if err != nil {
		return nil, err
	}
	if sender.ID == n.self.ID {
		return response, nil
	}
	suspects, err := decodeSlice(request.Suspects, decodeID)
	if err != nil {
		return nil, err
	}
	isSenderJoining := request.JoinPrefixLength > 0
	summary := &tableSummary{sender.ID, request.SlotCounts, suspects}
	n.table.addSender(sender, !isSenderJoining)
	n.table.compareWithSummary(sender, summary)
	suggestions := n.table.findSuggestions(summary)
	if isSenderJoining {
		suggestions = append(suggestions, n.listJoinParticipants(sender.ID, int(request.JoinPrefixLength-1))...)
	}
	if request.FailedSlot > 0 {
		suggestions = append(suggestions, slices.DeleteFunc(n.table.listNeighbors(liveBackpointerAge), func(neighbor *member) bool {
			return neighbor.ID == sender.ID || getSlotIndex(sender.ID, neighbor.ID) != int(request.FailedSlot-1)
		})...)
	}
	if request.Gateway != "" {
		n.requestPositionCheck(request.Gateway)
	}
	response.Suggestions = mapSlice(suggestions, (*member).encode)
	return response, nil
}
