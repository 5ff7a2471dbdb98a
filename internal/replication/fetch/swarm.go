package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// backlogPollInterval is how often a prefetch that waits for the disk cache checks it.
const backlogPollInterval = 5 * time.Millisecond

// swarmDriver gives a swarm.Scheduler its clock and its network.
type swarmDriver struct {
	client *Client

	mu        sync.Mutex
	scheduler swarm.Scheduler[*load]
	timer     *time.Timer
	wakeTime  time.Duration
}

func startSwarmDriver(client *Client) *swarmDriver {
	d := &swarmDriver{client: client, wakeTime: swarm.Never}
	d.timer = time.AfterFunc(swarm.Never, func() { d.update(func(time.Duration) { d.wakeTime = swarm.Never }) })
	context.AfterFunc(client.Lifetime, func() { d.timer.Stop() })
	rpc.Handle(client.Transport, replicationpb.SwarmMethod, d.handleMessage)
	return d
}

// update calls change with the lock held, and then carries out the scheduler's plan.
func (d *swarmDriver) update(change func(now time.Duration)) {
	c := d.client
	d.mu.Lock()
	now, isPaused := c.Peers.GetUptime(), c.Cache.IsBacklogged()
	change(now)
	if c.Lifetime.Err() != nil {
		d.mu.Unlock()
		return
	}
	plan := d.scheduler.GetPlan(now, isPaused)
	if isPaused {
		plan.WakeTime = min(plan.WakeTime, now+backlogPollInterval)
	}
	if plan.WakeTime < d.wakeTime {
		d.wakeTime = plan.WakeTime
		d.timer.Reset(plan.WakeTime - now)
	}
	d.mu.Unlock()
	for _, transfer := range plan.Transfers {
		go d.runTransfer(transfer)
	}
	for _, message := range plan.Messages {
		wants := replicationpb.NewFetchRequest(message.Wants, 0)
		wants.Reader = c.Peers.Self.Encoded
		offers := sliceutil.Map(message.Offers, func(key swarm.Key) uint64 { return uint64(key) })
		_ = c.Transport.Send(message.Peer.Address, replicationpb.SwarmMethod, // A neighbor that offers nothing is replaced.
			&replicationpb.SwarmMessage{Wants: wants, UrgentCount: uint32(message.UrgentCount), Offers: offers})
	}
}

func (d *swarmDriver) runTransfer(transfer *swarm.Transfer[*load]) {
	goroutine.GrowStack()
	c, hasFailed := d.client, false
	switch {
	case transfer.Source != nil:
		ctx, cancel := context.WithTimeout(c.Lifetime, RequestTimeout)
		fetches := newFetches(transfer.Items, replicationpb.ModeNeighbor, true)
		for remaining := fetches; len(remaining) > 0; remaining = selectUnfinished(remaining) {
			remaining, _ = c.requestBlocks(ctx, fetchTarget{transfer.Source, replicationpb.ModeNeighbor}, remaining)
		}
		hasFailed = len(selectUnfinished(fetches)) > 0
		cancel()
	case transfer.MustServe:
		c.fetchFromPeers(c.Lifetime, newFetches(transfer.Items, replicationpb.ModeServe, transfer.IsBackground))
	case transfer.IsAwaited:
		c.fetchFromPeers(c.Lifetime, newFetches(transfer.Items, replicationpb.ModeAwaited, transfer.IsBackground))
	default:
		c.fetchFromPeers(c.Lifetime, newFetches(transfer.Items, replicationpb.ModeSeed, transfer.IsBackground))
	}
	d.update(func(now time.Duration) { d.scheduler.EndTransfer(now, transfer, hasFailed) })
}

// addLoads takes over loads, except for those that it returns, which the caller fetches from their holders.
func (d *swarmDriver) addLoads(loads []*load) (direct []*load) {
	if loads[0].isScan {
		return loads
	}
	d.update(func(now time.Duration) {
		isForHolders := d.scheduler.IsForHolders(now, len(loads))
		for _, l := range loads {
			if isForHolders && l.need.Urgency == swarm.Awaited {
				direct = append(direct, l)
			} else if !l.isFinished.Load() {
				d.scheduler.AddWant(now, l.Request, l, l.need, false)
			}
		}
	})
	return direct
}

// promoteLoads raises the priority of each of loads to its need.
func (d *swarmDriver) promoteLoads(loads []*load, getNeed func(index int) swarm.Need) {
	d.update(func(now time.Duration) {
		for index, l := range loads {
			l.need = l.need.Merge(getNeed(index))
			d.scheduler.Promote(now, l.Request, l.need)
		}
	})
}

func (d *swarmDriver) getNeed(l *load) swarm.Need {
	d.mu.Lock()
	defer d.mu.Unlock()
	return l.need
}

// recordResult ends the want of l, and offers its result to the neighbors with the next plan.
func (d *swarmDriver) recordResult(l *load) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.scheduler.RemoveWant(l.Request); l.err == nil {
		d.scheduler.RecordArrival(l.Hash, l.result)
	}
}

// recordHolderAnswer takes over the loads that a holder has declined.
func (d *swarmDriver) recordHolderAnswer(declined []*load, contacts []*replicationpb.Contact) {
	table := d.client.Peers
	readers := slices.DeleteFunc(sliceutil.Map(contacts, table.DecodeOptionalPeer), func(reader *peers.Peer) bool {
		return reader == nil || reader == table.Self || table.IsDown(reader)
	})
	d.update(func(now time.Duration) {
		d.scheduler.RecordHolderAnswer(now, len(declined) > 0, readers)
		for _, l := range declined {
			if !l.isFinished.Load() {
				d.scheduler.AddWant(now, l.Request, l, l.need, true)
			}
		}
	})
}

func (d *swarmDriver) handleMessage(_ context.Context, _ *rpc.Caller, encoded *replicationpb.SwarmMessage) (*replicationpb.Empty, error) {
	sender, err := d.client.Peers.DecodePeer(encoded.Wants.GetReader())
	if err != nil {
		return nil, err
	}
	message := swarm.Message{Peer: sender, UrgentCount: int(encoded.UrgentCount)}
	message.Offers = sliceutil.Map(encoded.Offers, func(key uint64) swarm.Key { return swarm.Key(key) })
	if message.Wants, err = encoded.Wants.DecodeRequests(); err != nil {
		return nil, err
	}
	d.update(func(now time.Duration) { d.scheduler.HandleMessage(now, message, d.client.isLocal) })
	return &replicationpb.Empty{}, nil
}
