package ringclient

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// standbyTimeout is how long a standby is used after the last probe that it answered as one.
const standbyTimeout = 600 * time.Millisecond

// queryCurrent sends a read of current pointers to the leader, or without one to a standby.
func (c *Client) queryCurrent(ctx context.Context, query *ringpb.Query) (answer *ringpb.Answer, err error) {
	minimumIndex := c.commitIndex.Load()
	err = c.callMember(ctx, true, func(ctx context.Context, target *leader) (err error) {
		if !target.isStandby {
			answer, err = c.askLeader(ctx, target, ringpb.MethodRead, query, minimumIndex)
			return err
		}
		// The commit that this client has seen may be among the undecided ones, which the answer then names.
		answer, query.RequiresLeader, query.MinimumIndex = &ringpb.Answer{}, false, 0
		if err := c.config.Transport.Call(ctx, target.address, ringpb.MethodReadStandby, query, answer); err != nil {
			return err
		}
		if answer.Header.GetClusterId() != c.GetRingID() || !answer.HasUndecided && answer.Index < minimumIndex {
			return errkind.Unavailable.Errorf("standby %s is at commit index %d of ring %x, expected %d of ring %x",
				target.address, answer.Index, answer.Header.GetClusterId(), minimumIndex, c.GetRingID())
		}
		c.standbyReads.Inc()
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.observeAnswer(answer)
	if query.RequiresLeader {
		c.discardEarlierIndex()
	}
	return answer, nil
}

// KnowsLeader implements pointer.Ring.
func (c *Client) KnowsLeader() bool { return c.discovery.leader.Load() != nil }

// CheckWritable implements pointer.Ring.
func (c *Client) CheckWritable(ctx context.Context) error {
	if c.KnowsLeader() {
		return nil
	}
	return c.CheckMajority(ctx)
}

// observeStandby takes the header of a member that is a standby.
func (c *Client) observeStandby(address string, header *ringpb.Header) {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A leader that answers the probes is better, because it also commits.
	if !d.isRunning || header.ClusterId != c.GetRingID() || d.getTrustedLeader() != nil && d.clock-d.leaderTime < slowCallDelay {
		return
	}
	current := d.standby
	isUsable := current != nil && !current.isSuspected.Load()
	if isUsable && current.address != address && (header.HasUndecided || !d.hasUndecided) {
		return
	}
	d.standbyTime, d.hasUndecided = d.clock, header.HasUndecided
	if !isUsable || current.address != address {
		d.replaceStandbyLocked(c.newLeader(address, header))
		d.preferAddressLocked(address)
		d.replaceLeaderLocked(nil, d.outage)
	}
}

func (d *discovery) replaceStandbyLocked(next *leader) {
	if d.standby != nil {
		d.standby.endLifetime()
	}
	d.standby = next
}

// waitForDecision waits before a read is repeated that an undecided transaction blocked. It fails once the ring has
// had no leader for Config.OutageTimeout.
func (c *Client) waitForDecision(ctx context.Context) error {
	err := errkind.Unavailable.Errorf("the reachable ring members do not know whether a change that was in flight is committed")
	switch {
	case c.isOutageExpired():
		return err
	case !c.sleep(ctx, maxProbeInterval):
		return newContextError(ctx.Err(), err)
	}
	return nil
}
