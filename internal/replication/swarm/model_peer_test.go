package swarm_test

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

const headerBytes = 200

type block struct {
	request blockslice.Request
	size    int
	holders []*modelPeer
}

type modelLoad struct {
	*block
	need       swarm.Need
	waiters    []func()
	isFinished bool
}

// modelPeer uses a Scheduler and a Popularity as package fetch does. It hedges no request to a holder.
type modelPeer struct {
	machine
	model      *model
	peer       *peers.Peer
	scheduler  *swarm.Scheduler[*modelLoad]
	popularity *swarm.Popularity

	isCached      map[swarm.Key]bool
	loads         map[swarm.Key]*modelLoad
	pendingCounts map[*modelPeer]int
	latencies     map[*modelPeer]time.Duration
	wakeTime      time.Duration
	crowdEndTime  time.Duration

	holderBytes, declineCount, swarmMessageCount int
}

func (p *modelPeer) hasBlock(b *block) bool {
	return p.isCached[swarm.GetKey(b.request)] || slices.Contains(b.holders, p)
}

// requestPlan plans after the work that the processor has queued.
func (p *modelPeer) requestPlan() {
	p.planAt(max(p.clock.now, min(p.processor.idleTime, p.clock.now+time.Millisecond/2)))
}

func (p *modelPeer) planAt(wakeTime time.Duration) {
	if wakeTime >= p.wakeTime {
		return
	}
	p.wakeTime = wakeTime
	p.clock.runAt(wakeTime, func() {
		if p.wakeTime != wakeTime {
			return
		}
		plan := p.scheduler.GetPlan(wakeTime)
		p.wakeTime, p.crowdEndTime = swarm.Never, p.scheduler.GetCrowdEndTime(wakeTime)
		for _, transfer := range plan.Transfers {
			p.runTransfer(transfer)
		}
		for _, message := range plan.Messages {
			target := p.model.byPeer[message.Peer]
			p.swarmMessageCount++
			p.sendRequest(&target.machine, headerBytes+44*len(message.Wants)+8*len(message.Offers), func() { target.handleMessage(p, message) })
		}
		p.planAt(plan.WakeTime)
	})
}

func (p *modelPeer) handleMessage(sender *modelPeer, message swarm.Message) {
	message.Peer = sender.peer
	p.scheduler.HandleMessage(p.clock.now, message, func(request blockslice.Request) bool { return p.hasBlock(p.model.byKey[swarm.GetKey(request)]) })
	p.requestPlan()
}

// loadBlock calls done, unless it is nil, once p has b.
func (p *modelPeer) loadBlock(b *block, need swarm.Need, done func()) {
	if p.hasBlock(b) {
		if done != nil {
			done()
		}
		return
	}
	l, isJoined := p.loads[swarm.GetKey(b.request)]
	if !isJoined {
		l = &modelLoad{block: b}
		p.loads[swarm.GetKey(b.request)] = l
	}
	if l.need = l.need.Merge(need); done != nil {
		l.waiters = append(l.waiters, done)
	}
	switch {
	case isJoined:
		p.scheduler.Promote(p.clock.now, b.request, l.need)
	case need.Urgency == swarm.Awaited && (p.clock.now >= p.crowdEndTime || !b.request.IsWhole()):
		p.fetchFromHolders(&swarm.Transfer[*modelLoad]{IsAwaited: true, Items: []*modelLoad{l}}, func() {})
		return
	default:
		p.scheduler.AddWant(p.clock.now, b.request, l, l.need, false)
	}
	p.requestPlan()
}

func (p *modelPeer) finishLoad(l *modelLoad) {
	if l.isFinished {
		return
	}
	l.isFinished, p.isCached[swarm.GetKey(l.request)] = true, true
	delete(p.loads, swarm.GetKey(l.request))
	p.scheduler.RemoveWant(l.request)
	p.scheduler.RecordArrival(l.request.Hash, blockslice.Slice{})
	for _, done := range l.waiters {
		done()
	}
}

func (p *modelPeer) runTransfer(transfer *swarm.Transfer[*modelLoad]) {
	endTransfer := func() {
		p.scheduler.EndTransfer(p.clock.now, transfer, transfer.Source != nil && slices.ContainsFunc(transfer.Items, func(l *modelLoad) bool { return !l.isFinished }))
		p.requestPlan()
	}
	if transfer.Source == nil {
		p.fetchFromHolders(transfer, endTransfer)
		return
	}
	source := p.model.byPeer[transfer.Source]
	p.sendRequest(&source.machine, headerBytes+44*(len(transfer.Items)+len(transfer.Message.Wants))+8*len(transfer.Message.Offers), func() {
		if transfer.Message.Peer != nil {
			source.handleMessage(p, transfer.Message)
		}
		found := slices.DeleteFunc(slices.Clone(transfer.Items), func(l *modelLoad) bool { return !source.hasBlock(l.block) })
		reply := source.scheduler.TakeMessage(p.clock.now, p.peer)
		source.sendMessage(&p.machine, sumLoadBytes(found)+44*len(reply.Wants)+8*len(reply.Offers), func() {
			if reply.Peer != nil {
				p.handleMessage(source, reply)
			}
			for _, l := range found {
				p.finishLoad(l)
			}
			endTransfer()
		})
	})
}

func sumLoadBytes(loads []*modelLoad) int {
	size := headerBytes
	for _, l := range loads {
		size += l.size
	}
	return size
}

func (p *modelPeer) chooseHolder(b *block) *modelPeer {
	getCost := func(holder *modelPeer) time.Duration {
		if holder.zone != p.zone {
			return time.Hour + time.Duration(slices.Index(b.holders, holder))
		}
		return cmp.Or(p.latencies[holder], 6*roundTrip) + time.Duration(p.pendingCounts[holder])*3*roundTrip
	}
	first := p.model.random.IntN(len(b.holders))
	return slices.MinFunc(slices.Concat(b.holders[first:], b.holders[:first]), func(a, b *modelPeer) int { return cmp.Compare(getCost(a), getCost(b)) })
}

func (p *modelPeer) fetchFromHolders(transfer *swarm.Transfer[*modelLoad], done func()) {
	var holders []*modelPeer
	byHolder := map[*modelPeer][]*modelLoad{}
	for _, l := range transfer.Items {
		holder := p.chooseHolder(l.block)
		if index := slices.IndexFunc(l.holders, func(other *modelPeer) bool { return byHolder[other] != nil && other.zone == p.zone }); index >= 0 {
			holder = l.holders[index]
		} else if index := slices.IndexFunc(l.holders, func(other *modelPeer) bool { return p.connectTimes[&other.machine] > 0 && other.zone == p.zone }); index >= 0 && l.size < 64<<10 && !transfer.IsAwaited {
			holder = l.holders[index]
		}
		if byHolder[holder] == nil {
			holders = append(holders, holder)
		}
		byHolder[holder] = append(byHolder[holder], l)
	}
	remainingCount := len(holders)
	for _, holder := range holders {
		p.requestFromHolder(holder, transfer, byHolder[holder], func() {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		})
	}
}

func (p *modelPeer) requestFromHolder(holder *modelPeer, transfer *swarm.Transfer[*modelLoad], loads []*modelLoad, done func()) {
	p.pendingCounts[holder]++
	startTime := p.clock.now
	_, wasDialed := p.connectTimes[&holder.machine]
	p.sendRequest(&holder.machine, headerBytes+44*len(loads), func() {
		var served, declined []*modelLoad
		var demand swarm.Demand
		for _, l := range loads {
			isDeclined := holder.popularity.RecordRequest(p.clock.now, swarm.GetKey(l.request), l.size, transfer.IsAwaited, p.peer, &demand)
			if isDeclined && !transfer.MustServe {
				declined = append(declined, l)
			} else {
				served = append(served, l)
			}
		}
		holder.sendMessage(&p.machine, sumLoadBytes(served), func() {
			p.pendingCounts[holder]--
			if !wasDialed {
				p.latencies[holder] = 2 * roundTrip
			} else if sumLoadBytes(served) < 64<<10 {
				p.latencies[holder] += (p.clock.now - startTime - p.latencies[holder]) / 4
			}
			p.holderBytes, p.declineCount = p.holderBytes+sumLoadBytes(served), p.declineCount+len(declined)
			if transfer.IsAwaited && !loads[0].request.IsWhole() && len(declined) == 0 {
				p.scheduler.RecordAwaitedSlice(p.clock.now, p.clock.now-startTime)
				demand.Readers = nil
			} else {
				p.scheduler.RecordHolderAnswer(p.clock.now, len(declined) > 0, demand)
			}
			for _, l := range declined {
				if !l.isFinished {
					p.scheduler.AddWant(p.clock.now, l.request, l, l.need, true)
				}
			}
			for _, l := range served {
				p.finishLoad(l)
			}
			if done(); len(declined)+len(demand.Readers) > 0 {
				p.requestPlan()
			}
		})
	})
}
