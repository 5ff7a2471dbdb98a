package ringclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	minProbeInterval = 2 * time.Millisecond
	maxProbeInterval = 50 * time.Millisecond
	// slowProbeInterval applies in an outage, and while a leader answers the probes but is slow to answer calls. It must be
	// below slowCallDelay, after which a standby replaces that leader.
	slowProbeInterval = 150 * time.Millisecond

	// A member with an unanswered probe gets another after probeRepeatDelay.
	probeRepeatDelay = 300 * time.Millisecond
	probeTimeout     = 3 * time.Second

	// An outage is known once no majority has answered for noMajorityTimeout, or no leader for noLeaderTimeout.
	noMajorityTimeout = 4 * time.Second
	noLeaderTimeout   = 15 * time.Second
)

// discovery finds the leader, and notices an outage. It probes every member while a call lacks a leader or is slow. One of many
// clients probes them in turn instead, and asks the member that a follower names, because their probes would delay the election.
type discovery struct {
	leader     atomic.Pointer[leader] // the last one found; nil during an outage
	membership atomic.Pointer[ringpb.Membership]

	notifySemaphore   chan struct{} // guards notifiedAddresses, and serializes Config.OnMembersChanged
	notifiedAddresses []string

	mutex         sync.Mutex
	addresses     []string      // immutable; the first is tried first for reads that any member answers
	changed       chan struct{} // closed and replaced when the result of searchLeader changes
	outage        error
	isTimeout     bool    // see searchResult
	standby       *leader // nil while there is a leader
	hasUndecided  bool    // of standby
	isRunning     bool
	slowCallCount int
	probeInterval time.Duration
	nextIndex     int // in addresses, of the member whose turn is next
	// hasLeaderAnswered is reset by each round of probes.
	hasLeaderAnswered bool

	// clock is the sum of the probe intervals. Unlike real time it does not jump when this process is paused.
	clock       time.Duration
	leaderTime  time.Duration // when a leader last answered, or the search began
	outageStart time.Duration // as leaderTime, but a returning majority does not move it
	standbyTime time.Duration // when standby last answered as one
	members     map[string]*probeTimes
}

// probeTimes are readings of discovery.clock.
type probeTimes struct {
	nextProbe, lastAnswer time.Duration
}

func (d *discovery) initialize(addresses []string) {
	d.addresses, d.notifiedAddresses = addresses, slices.Sorted(slices.Values(addresses))
	d.changed, d.notifySemaphore = make(chan struct{}), make(chan struct{}, 1)
}

func (d *discovery) getAddresses() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addresses
}

// getTrustedLeader returns nil if there is no leader whose last call succeeded.
func (d *discovery) getTrustedLeader() *leader {
	if current := d.leader.Load(); current != nil && !current.isSuspected.Load() {
		return current
	}
	return nil
}

func (d *discovery) replaceLeaderLocked(next *leader, outage error) {
	if previous := d.leader.Swap(next); previous != nil && previous != next {
		previous.endLifetime()
	}
	d.outage = outage
	close(d.changed)
	d.changed = make(chan struct{})
}

// searchResult is what is known of the ring, until changed is closed.
type searchResult struct {
	leader, standby *leader // nil unless the last call to it succeeded
	outage          error
	isTimeout       bool // neither has answered for Config.OutageTimeout
	changed         <-chan struct{}
}

// searchLeader starts a search unless a leader is known.
func (c *Client) searchLeader() searchResult {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := searchResult{leader: d.getTrustedLeader(), outage: d.outage, isTimeout: d.isTimeout, changed: d.changed}
	if result.leader == nil {
		c.startProbingLocked()
	}
	if d.standby != nil && !d.standby.isSuspected.Load() {
		result.standby = d.standby
	}
	return result
}

// isOutageExpired reports whether the ring has had no leader for Config.OutageTimeout.
func (c *Client) isOutageExpired() bool {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.outage != nil && d.clock-d.outageStart >= c.config.OutageTimeout
}

func (c *Client) addSlowCalls(count int) {
	c.discovery.mutex.Lock()
	defer c.discovery.mutex.Unlock()
	if c.discovery.slowCallCount += count; count > 0 {
		c.startProbingLocked()
	}
}

func (c *Client) startProbingLocked() {
	if d := &c.discovery; !d.isRunning {
		d.isRunning, d.probeInterval, d.members = true, minProbeInterval, map[string]*probeTimes{}
		d.leaderTime, d.outageStart, d.hasLeaderAnswered = d.clock, d.clock, false
		if d.nextIndex = 0; d.getTrustedLeader() != nil { // That member is first in addresses, and would answer late.
			d.nextIndex = 1 + rand.N(max(len(d.addresses)-1, 1))
		}
		go func() {
			for interval := c.probeMembers(); interval > 0 && c.sleep(c.lifetime, interval); {
				interval = c.probeMembers()
			}
		}()
	}
}

// probeMembers starts one round of probes, and returns the delay until the next, or zero if none is needed.
func (c *Client) probeMembers() time.Duration {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.getTrustedLeader() != nil && d.slowCallCount <= 0 {
		d.isRunning = false
		return 0
	}
	if current := d.getTrustedLeader(); current != nil && current.isMakingProgress() {
		d.clock += maxProbeInterval
		d.leaderTime, d.outageStart = d.clock, d.clock
		return maxProbeInterval
	}
	answeringCount, isLeaderAnswering := 0, d.getTrustedLeader() != nil && d.hasLeaderAnswered
	d.hasLeaderAnswered = false
	takesTurns := c.relays.HasManyClients() && d.outage == nil
	for range d.addresses {
		address := d.addresses[d.nextIndex%len(d.addresses)]
		if d.nextIndex++; c.startProbeLocked(address, false) && takesTurns {
			break
		}
	}
	for _, address := range d.addresses {
		if d.clock-d.getProbeTimesLocked(address).lastAnswer < noMajorityTimeout {
			answeringCount++
		}
	}
	c.updateOutageLocked(answeringCount)
	interval := d.probeInterval
	if d.probeInterval = min(interval+interval/4, maxProbeInterval); d.outage != nil || isLeaderAnswering || takesTurns && d.getTrustedLeader() != nil {
		interval = slowProbeInterval
	} else if takesTurns || d.getTrustedLeader() != nil {
		interval = maxProbeInterval
	}
	d.clock += interval
	return interval
}

func (d *discovery) getProbeTimesLocked(address string) *probeTimes {
	if d.members[address] == nil {
		d.members[address] = &probeTimes{lastAnswer: d.clock}
	}
	return d.members[address]
}

// startProbeLocked reports false if a recent probe of the member is unanswered.
func (c *Client) startProbeLocked(address string, isNamed bool) bool {
	d := &c.discovery
	times := d.getProbeTimesLocked(address)
	if d.clock < times.nextProbe {
		return false
	}
	times.nextProbe = d.clock + probeRepeatDelay
	go c.probeInBackground(address, times, isNamed)
	return true
}

func (c *Client) updateOutageLocked(answeringCount int) {
	d := &c.discovery
	majority := 1
	if membership := d.membership.Load(); membership != nil {
		majority = membership.GetMajority()
	}
	var outage error
	switch leaderlessTime := d.clock - d.leaderTime; {
	case answeringCount < majority && leaderlessTime >= noMajorityTimeout:
		outage = errkind.Unavailable.Errorf("the ring has no majority: %d of its %d members answer", answeringCount, len(d.addresses))
		d.leaderTime = d.clock - noMajorityTimeout // a returning majority gets time for an election
	case leaderlessTime >= noLeaderTimeout:
		outage = errkind.Unavailable.Errorf("the ring has had no leader for %s; `pumalo status` shows why", noLeaderTimeout)
	}
	if d.clock-d.standbyTime >= standbyTimeout {
		d.replaceStandbyLocked(nil)
	}
	wasTimeout := d.isTimeout
	d.isTimeout = d.clock-max(d.outageStart, d.standbyTime) >= c.config.OutageTimeout
	if outage != nil && d.outage == nil {
		c.config.Logger.Warn("the ring is unavailable", "error", outage, "has_standby", d.standby != nil)
		c.isUnavailable.Set(1)
	}
	if outage != nil && (d.outage == nil || d.isTimeout != wasTimeout) {
		d.replaceLeaderLocked(nil, outage)
	}
	d.outage = outage
}

// probeInBackground also probes the leader that the answer names, unless another answer has named address itself.
func (c *Client) probeInBackground(address string, times *probeTimes, isNamed bool) {
	ctx, cancel := context.WithTimeout(c.lifetime, probeTimeout)
	defer cancel()
	header, err := c.probeMember(ctx, address)
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx.Err() == nil {
		times.nextProbe = d.clock
	}
	if err == nil {
		times.lastAnswer = d.clock
	}
	named, current := d.membership.Load().FindByID(header.GetLeaderId()), d.leader.Load()
	if named != nil && !isNamed && (current == nil || header.Term > current.term || header.Term == current.term && current.isSuspected.Load()) {
		c.startProbeLocked(named.Address, true)
	}
}

// probeMember asks one member for its header, and learns the membership and the leader from the answer.
func (c *Client) probeMember(ctx context.Context, address string) (*ringpb.Header, error) {
	var response ringpb.ProbeResponse
	request := &ringpb.ProbeRequest{MembershipVersion: c.discovery.membership.Load().GetVersion()}
	if err := c.config.Transport.Call(ctx, address, ringpb.MethodProbe, request, &response); err != nil {
		return nil, err
	}
	c.observeMembership(response.Membership)
	if response.Header.GetClusterId() != c.GetRingID() {
		return response.Header, nil
	}
	if response.Header.GetIsLeader() {
		c.observeHeader(response.Header)
		c.observeLeader(address, response.Header)
	} else if c.relays.ObserveHeader(response.Header); response.Header.GetIsStandby() {
		c.observeStandby(address, response.Header)
	}
	return response.Header, nil
}

func (c *Client) observeLeader(address string, header *ringpb.Header) {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.leader.Load()
	switch {
	case header.ClusterId != d.membership.Load().GetClusterId():
		return
	case current != nil && current.term == header.Term && current.memberID == header.MemberId:
		current.isSuspected.Store(false)
	case current != nil && current.term > header.Term:
		return
	default:
		current = c.newLeader(address, header)
		d.preferAddressLocked(address)
	}
	d.leaderTime, d.outageStart, d.hasLeaderAnswered = d.clock, d.clock, true
	d.replaceStandbyLocked(nil)
	c.isUnavailable.Set(0)
	d.replaceLeaderLocked(current, nil)
}

func (d *discovery) preferAddressLocked(address string) {
	if i := slices.Index(d.addresses, address); i > 0 {
		d.addresses = slices.Concat(d.addresses[i:], d.addresses[:i])
	}
}

func (c *Client) observeMembership(membership *ringpb.Membership) {
	d := &c.discovery
	if membership == nil || c.config.KnownRing.Supersedes(membership) {
		return
	}
	if previous := d.membership.Load(); c.config.OnRingFound != nil && (previous == nil || membership.Supersedes(previous)) {
		c.config.OnRingFound(membership)
	}
	d.mutex.Lock()
	previous := d.membership.Load()
	isReplaced := previous != nil && membership.Supersedes(previous)
	if isReplaced && c.config.OnRingReplaced != nil && c.GetObservedIndex() != 0 {
		c.endLifetime()
		d.addresses = membership.ListAddresses()
		d.replaceStandbyLocked(nil)
		d.replaceLeaderLocked(nil, errClientClosed)
		defer c.config.OnRingReplaced()
	} else if previous == nil || isReplaced || membership.ClusterId == previous.ClusterId && membership.Version > previous.Version {
		d.membership.Store(membership)
		d.addresses = membership.ListAddresses()
		if current := d.leader.Load(); current != nil && membership.ClusterId == previous.GetClusterId() {
			d.preferAddressLocked(current.address)
		} else {
			d.replaceLeaderLocked(nil, d.outage)
		}
	}
	d.mutex.Unlock()

	if c.config.OnMembersChanged != nil {
		d.notifySemaphore <- struct{}{}
		defer func() { <-d.notifySemaphore }()
		if addresses := slices.Sorted(slices.Values(d.getAddresses())); !slices.Equal(addresses, d.notifiedAddresses) {
			d.notifiedAddresses = addresses
			c.config.OnMembersChanged(slices.Clone(addresses))
		}
	}
}
