package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const anyRole = rpc.RoleRing | rpc.RolePeer

// fault is one kind of failure. Faults overlap, except that no two have the same victim.
type fault struct {
	name           string
	roles          rpc.Role
	maxVictimCount int
	// inject returns once the fault has ended.
	inject func(c *cluster, victims []*machine)
}

var faults = []fault{
	{"crash", anyRole, 3, forEachVictim(func(m *machine) { m.killProcess(); m.restartAfterOutage() })},
	{"power loss", anyRole, 3, forEachVictim(injectPowerLoss)},
	{"wide power loss", anyRole, 30, forEachVictim(injectPowerLoss)},
	{"pause", anyRole, 3, forEachVictim(injectPause)},
	{"clock step", anyRole, 2, forEachVictim(injectClockStep)},
	{"two-way partition", anyRole, 8, injectPartition},
	{"one-way partition", anyRole, 4, injectOneWayPartition},
	{"partial partition", anyRole, 4, injectPartialPartition},
	{"isolated leader", 0, 0, isolateLeader},
	{"split cluster", 0, 0, splitCluster},
	{"returning majority", 0, 0, isolateMinorityAfterOutage},
	{"loss and delay", 0, 0, injectLossAndDelay},
	{"slow disk", anyRole, 3, forEachVictim(injectSlowDisk)},
	{"full disk", anyRole, 3, forEachVictim(injectFullDisk)},
	{"wiped disk", anyRole, 2, forEachVictim(injectWipedDisk)},
	{"rolled-back disk", anyRole, 2, forEachVictim(injectRollback)},
	{"corrupt disk", anyRole, 2, forEachVictim(injectCorruption)},
	{"rolled-back majority", 0, 0, rollBackDecidingMember},
	{"joining peer", 0, 0, func(c *cluster, _ []*machine) { c.addMachine(rpc.RolePeer).startProcess() }},
	{"replaced peer", rpc.RolePeer, 2, forEachVictim(replacePeer)},
	{"drained peer", rpc.RolePeer, 2, forEachVictim(drainPeer)},
	{"replaced member", rpc.RoleRing, 1, forEachVictim(replaceMember)},
}

// injectFaults draws faults from a random subset of the kinds, so that rare combinations dominate some rounds. It
// returns once all have ended.
func (c *cluster) injectFaults() {
	enabled := drawSubset(faults, 2+rand.N(len(faults)/2))
	maxInterval := drawDuration(time.Second, 8*time.Second)
	var running sync.WaitGroup
	c.hasSlowMembers = drawBoolean(0.5)
	for endTime := time.Now().Add(drawDuration(10*time.Second, 30*time.Second)); time.Now().Before(endTime); time.Sleep(rand.N(maxInterval)) {
		running.Go(func() { c.injectFault(drawElement(enabled)) })
	}
	running.Wait()
	c.hasSlowMembers = false
	trace.recordf(faultLevel, "all faults have ended")
}

func (c *cluster) injectFault(kind fault) {
	var victims []*machine
	if kind.maxVictimCount > 0 {
		candidates := c.selectMachines(func(m *machine) bool { return m.role&kind.roles != 0 && !m.isReserved })
		if victims = drawSubset(candidates, 1+rand.N(kind.maxVictimCount)); len(victims) == 0 {
			return
		}
		if slices.Contains(candidates, c.leader) && !slices.Contains(victims, c.leader) && drawBoolean(0.3) {
			victims[0] = c.leader
		}
	}
	defer reserveMachines(victims...)()
	trace.counts["faults"]++
	trace.recordf(faultLevel, "begin %s %v", kind.name, victims)
	kind.inject(c, victims)
	trace.recordf(faultLevel, "end %s %v", kind.name, victims)
}

func reserveMachines(machines ...*machine) (release func()) {
	setReserved := func(isReserved bool) {
		for _, m := range machines {
			m.isReserved = isReserved
		}
	}
	setReserved(true)
	return func() { setReserved(false) }
}

func forEachVictim(inject func(*machine)) func(*cluster, []*machine) {
	return func(_ *cluster, victims []*machine) {
		var running sync.WaitGroup
		for _, victim := range victims {
			running.Go(func() { inject(victim) })
		}
		running.Wait()
	}
}

// waitForFaultDuration is mostly around the election and probe timeouts, and sometimes outlasts the grace periods.
func waitForFaultDuration() {
	time.Sleep(drawDuration(50*time.Millisecond, drawElement([]time.Duration{5 * time.Second, 5 * time.Second, 45 * time.Second})))
}

func (m *machine) restartAfterOutage() {
	waitForFaultDuration()
	m.startProcess()
}

func injectPowerLoss(m *machine) {
	m.cutPower()
	m.restartAfterOutage()
}

func injectPause(m *machine) {
	m.setPaused(true)
	waitForFaultDuration()
	m.setPaused(false)
}

// measurePauses makes members slow at random, for about 3 s each, so that handovers meet the other faults.
func (m *machine) measurePauses(ctx context.Context, period time.Duration) (share float64, isKnown bool) {
	if !m.cluster.hasSlowMembers {
		m.pauseShare = 0
	} else if drawBoolean(1.0 / 6) {
		m.pauseShare = drawElement([]float64{0, 0.5})
	}
	return m.pauseShare, goroutine.Sleep(ctx, period)
}

func injectClockStep(m *machine) {
	m.clockOffset = drawElement([]time.Duration{-1, 1}) * drawDuration(time.Second, 1000*time.Hour)
	waitForFaultDuration()
	m.clockOffset = 0
}

func injectPartition(c *cluster, victims []*machine) {
	defer c.separateMachines(victims, c.listOthers(victims))()
	waitForFaultDuration()
}

func injectOneWayPartition(c *cluster, victims []*machine) {
	sides := drawSubset([][]*machine{victims, c.listOthers(victims)}, 2)
	defer c.cutLinks(sides[0], sides[1])()
	waitForFaultDuration()
}

// injectPartialPartition leaves some machines connected to both sides.
func injectPartialPartition(c *cluster, victims []*machine) {
	defer c.separateMachines(victims, drawSubset(c.listOthers(victims), rand.N(len(c.machines))))()
	waitForFaultDuration()
}

// isolateLeader cuts the leader and some peers off from the other members. A pause keeps the leader from noticing
// before its successor commits.
func isolateLeader(c *cluster, _ []*machine) {
	leader := c.leader
	if leader == nil || leader.isReserved {
		return
	}
	defer reserveMachines(leader)()
	followers := c.selectMachines(func(m *machine) bool { return m.role == rpc.RoleRing && m != leader })
	defer c.separateMachines(append(drawSubset(c.listMachines(rpc.RolePeer), rand.N(4)), leader), followers)()
	if drawBoolean(0.7) {
		leader.setPaused(true)
		time.Sleep(drawDuration(500*time.Millisecond, 5*time.Second))
		leader.setPaused(false)
	}
	waitForFaultDuration()
}

// splitCluster puts the members and most peers on two or three sides, which divides the witnesses and readers too. The
// other peers reach every side.
func splitCluster(c *cluster, _ []*machine) {
	sides := make([][]*machine, 2+rand.N(2))
	for _, m := range c.machines {
		if index := rand.N(len(sides)); m.role == rpc.RoleRing || drawBoolean(0.8) {
			sides[index] = append(sides[index], m)
		}
	}
	cut := drawElement([]func(left, right []*machine) func(){c.separateMachines, c.separateMachines, c.cutLinks})
	for index, side := range sides {
		defer cut(side, slices.Concat(sides[index+1:]...))()
	}
	time.Sleep(time.Second)
	waitForFaultDuration()
}

// isolateMinorityAfterOutage pauses a majority, so that the other members become standbys. The majority then resumes and
// commits, cut off from those and from some of their readers.
func isolateMinorityAfterOutage(c *cluster, _ []*machine) {
	members := drawSubset(c.listMachines(rpc.RoleRing), len(c.machines))
	majority, minority := members[:len(members)/2+1], members[len(members)/2+1:]
	if slices.ContainsFunc(majority, func(m *machine) bool { return m.isReserved }) {
		return
	}
	defer reserveMachines(majority...)()
	peers := c.listMachines(rpc.RolePeer)
	defer c.separateMachines(majority, append(drawSubset(peers, 1+rand.N(len(peers)/2+1)), minority...))()
	forEachVictim(func(m *machine) {
		m.setPaused(true)
		time.Sleep(drawDuration(time.Second, 4*time.Second))
		m.setPaused(false)
	})(c, majority)
	time.Sleep(2 * time.Second)
	waitForFaultDuration()
}

func injectLossAndDelay(c *cluster, _ []*machine) {
	c.network.SetConditions(simnet.Conditions{MaximumDelay: drawDuration(time.Millisecond, 300*time.Millisecond), LossProbability: rand.Float64() / 5})
	waitForFaultDuration()
	c.network.SetConditions(c.conditions)
}
