package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

// shape is what the seed decides once for a run.
type shape struct {
	memberCount, initialPeerCount int
	bucketBits                    int
	cacheBytes                    int64
	retention                     time.Duration
	conditions                    simnet.Conditions
}

func drawShape() shape {
	return shape{
		memberCount:      drawElement([]int{5, 5, 7}),
		initialPeerCount: 3 + rand.N(drawElement([]int{4, 12})),
		bucketBits:       1 + rand.N(6),
		cacheBytes:       drawElement([]int64{16 << 10, 16 << 20}),
		retention:        drawElement([]time.Duration{20 * time.Second, 48 * time.Hour}),
		conditions:       simnet.Conditions{MinimumDelay: 20 * time.Microsecond, MaximumDelay: drawDuration(100*time.Microsecond, 10*time.Millisecond)},
	}
}

type cluster struct {
	hasSlowMembers bool // see measurePauses

	shape
	network       *simnet.Network
	machines      []*machine
	administrator *ringclient.Client // no partition affects it
	inspector     rpc.Transport      // nor this peer endpoint
	startClients  func(*peer)        // runs in the peer's process
	leader        *machine           // the last known one, which faults prefer
	// onNeighborRequest, if not nil, runs before a peer handles a request for blocks that it has offered.
	onNeighborRequest func(*machine) (responseDelay time.Duration)

	machineCount, processCount int
	peakPeerCount              int
	cutCounts                  map[[2]*machine]int // the faults in progress that cut each link
	damage                     *damage
}

func (c *cluster) startMachines() {
	trace.recordf(faultLevel, "%+v", c.shape)
	c.network, c.cutCounts = simnet.New(rand.Uint64()), map[[2]*machine]int{}
	c.damage = &damage{}
	c.network.SetConditions(c.conditions)
	for range c.memberCount {
		c.addMachine(rpc.RoleRing)
	}
	for _, member := range c.machines {
		requireNoError(ring.Initialize(member.getMemberConfig()), "initialize "+member.name)
		member.startProcess()
	}
	c.administrator = ringclient.New(ringclient.Config{Transport: c.network.NewEndpoint("administrator", rpc.RoleRing), Addresses: c.listAddresses(rpc.RoleRing)})
	c.inspector = &transport{c.network.NewEndpoint("inspector", rpc.RolePeer), c, simulatorProcess}
	go c.trackLeader()
	for range c.initialPeerCount {
		c.addMachine(rpc.RolePeer).startProcess()
		time.Sleep(drawDuration(time.Microsecond, time.Second))
	}
}

func (c *cluster) trackLeader() {
	for range time.Tick(time.Second) {
		if status, _ := c.administrator.GetStatus(context.Background()); status.Leader != "" {
			c.leader = c.findMachine(status.Leader)
		}
	}
}

func (c *cluster) addMachine(role rpc.Role) *machine {
	c.machineCount++
	added := &machine{cluster: c, name: fmt.Sprintf("%s%d", role, c.machineCount), role: role, disk: newDisk(), tmpfs: vfs.NewMem()}
	c.machines = append(c.machines, added)
	c.peakPeerCount = max(c.peakPeerCount, len(c.listMachines(rpc.RolePeer)))
	return added
}

func (c *cluster) removeMachine(removed *machine) {
	removed.killProcess()
	c.machines = c.selectMachines(func(m *machine) bool { return m != removed })
}

func (c *cluster) selectMachines(isSelected func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !isSelected(m) })
}

func (c *cluster) listMachines(role rpc.Role) []*machine {
	return c.selectMachines(func(m *machine) bool { return m.role == role })
}

func (c *cluster) listOthers(machines []*machine) []*machine {
	return c.selectMachines(func(m *machine) bool { return !slices.Contains(machines, m) })
}

func (c *cluster) listAddresses(role rpc.Role) (addresses []string) {
	for _, m := range c.listMachines(role) {
		addresses = append(addresses, m.name)
	}
	return addresses
}

func (c *cluster) findMachine(name string) *machine {
	for _, m := range c.machines {
		if m.name == name {
			return m
		}
	}
	return nil
}

// listHolders returns the peers, running or not, whose stores have a block.
func (c *cluster) listHolders(hash id.Hash) []*machine {
	defer scheduler.enterProcess(scheduler.enterProcess(simulatorProcess)) // for one instant, without preemption
	return c.selectMachines(func(m *machine) (isStored bool) {
		if m.store != nil {
			_, isStored = m.store.Stat(hash)
		}
		return isStored
	})
}

// cutLinks drops the messages from each of senders to each of receivers until restore is called.
func (c *cluster) cutLinks(senders, receivers []*machine) (restore func()) {
	addCuts := func(count int) {
		for _, sender := range senders {
			for _, receiver := range receivers {
				link := [2]*machine{sender, receiver}
				c.cutCounts[link] += count
				c.network.SetReachable(sender.name, receiver.name, c.cutCounts[link] == 0)
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

// separateMachines is cutLinks in both directions.
func (c *cluster) separateMachines(left, right []*machine) (restore func()) {
	restoreForward, restoreBackward := c.cutLinks(left, right), c.cutLinks(right, left)
	return func() {
		restoreForward()
		restoreBackward()
	}
}
