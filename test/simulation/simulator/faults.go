package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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
	for endTime := time.Now().Add(drawDuration(10*time.Second, 30*time.Second)); time.Now().Before(endTime); time.Sleep(rand.N(maxInterval)) {
		running.Go(func() { c.injectFault(drawElement(enabled)) })
	}
	running.Wait()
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

func injectLossAndDelay(c *cluster, _ []*machine) {
	c.network.SetConditions(simnet.Conditions{MaximumDelay: drawDuration(time.Millisecond, 300*time.Millisecond), LossProbability: rand.Float64() / 5})
	waitForFaultDuration()
	c.network.SetConditions(c.conditions)
}
