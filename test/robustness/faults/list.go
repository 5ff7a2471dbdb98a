package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/faulthook"
	"github.com/pumalo/pumalo/internal/localcluster"
)

const (
	majorityLossDuration = 6 * time.Second
	// longDuration exceeds the failure detector's timeout, the test's repair grace period and a lock session.
	longDuration = 21 * time.Second
)

// LongPauseOfWorkstations expires the locks of one or two mounts.
var LongPauseOfWorkstations = Fault{Name: "long pause of workstations", resources: peerProcesses, selectNodes: selectMountedPeers, inject: suspendWorkstations, minDuration: longDuration}

// List returns every fault. The first four are those that every run should include, and the others are shuffled.
func List(random *rand.Rand) []Fault {
	first := []Fault{
		{Name: "suspend workstations", resources: peerProcesses, selectNodes: selectMountedPeers, inject: suspendWorkstations, minDuration: 400 * time.Millisecond},
		{Name: "kill ring majority", resources: memberProcesses, selectNodes: selectMajority, inject: killNodes, minDuration: majorityLossDuration, restarts: true, losesMajority: true},
		{Name: "wipe peers", resources: peerProcesses, selectNodes: selectPeers, inject: wipeDisks, restarts: true, losesData: true},
		{Name: "wipe all holders", resources: peerProcesses, selectNodes: selectAllPeers, inject: wipeAllHolders, restarts: true, losesData: true},
	}
	others := []Fault{
		first[0],
		{Name: "corrupt answers of peers", resources: peerProcesses, selectNodes: selectPeers, inject: corruptAnswers, minDuration: 2 * time.Second},
		{Name: "pause ring majority", resources: memberProcesses, selectNodes: selectMajority, inject: pauseNodes, minDuration: majorityLossDuration, losesMajority: true},
		{Name: "isolate ring majority", resources: firewall, selectNodes: selectMajority, inject: isolateEachNode, minDuration: majorityLossDuration, losesMajority: true},
		{Name: "all peers on the minority side", resources: firewall, selectNodes: selectMajority, inject: partitionBothWays, minDuration: majorityLossDuration, losesMajority: true},
		{Name: "wipe members", resources: memberProcesses, selectNodes: selectMinority, inject: wipeDisks, restarts: true, losesData: true},
		{Name: "reboot members", resources: memberProcesses, selectNodes: selectMinority, inject: rebootNodes, restarts: true},
		{Name: "reboot all", resources: memberProcesses | peerProcesses, selectNodes: selectAll, inject: rebootNodes, restarts: true},
		{Name: "long pause of peers", resources: peerProcesses, selectNodes: selectPeers, inject: suspendWorkstations, minDuration: longDuration},
		{Name: "restart workstations' peers", resources: peerProcesses, selectNodes: selectMountedPeers, inject: killNodes, restarts: true},
		{Name: "full disk on all peers", resources: peerProcesses, selectNodes: selectAllPeers, inject: fillDisks, minDuration: 2 * time.Second, restarts: true},
		LongPauseOfWorkstations,
		{Name: "long two-way partition", resources: firewall, selectNodes: selectSide, inject: partitionBothWays, minDuration: longDuration},
		{Name: "two-way partition", resources: firewall, selectNodes: selectSide, inject: partitionBothWays, minDuration: time.Second},
		{Name: "one-way partition", resources: firewall, selectNodes: selectSide, inject: partitionOneWay, minDuration: time.Second},
		{Name: "split cluster", resources: firewall, selectNodes: selectAll, inject: splitCluster, minDuration: 3 * time.Second},
		{Name: "majority returns apart from standbys", resources: firewall | memberProcesses, selectNodes: selectAll, inject: resumeMajorityApart, minDuration: 3 * time.Second},
		{Name: "partial partition of ring", resources: firewall, selectNodes: selectMinority, inject: partitionRingOnly, minDuration: time.Second},
		{Name: "partial partition of random links", resources: firewall, selectNodes: selectAll, inject: dropRandomLinks, minDuration: time.Second},
		{Name: "clock step", resources: wallClocks, selectNodes: selectSide, inject: stepClocks, minDuration: time.Second, isTransparent: true},
		{Name: "clock step on all", resources: wallClocks, selectNodes: selectAll, inject: stepClocks, minDuration: time.Second, isTransparent: true},
	}
	for _, role := range []Fault{{Name: "members", resources: memberProcesses, selectNodes: selectMinority}, {Name: "peers", resources: peerProcesses, selectNodes: selectPeers}} {
		for _, fault := range []Fault{
			{Name: "kill", inject: killNodes, restarts: true},
			{Name: "stop", inject: stopNodes, restarts: true},
			{Name: "pause", inject: pauseNodes},
			{Name: "roll back", inject: rollBackDisks, minDuration: time.Second, restarts: true, losesData: true},
			{Name: "corrupt", inject: corruptDisks, restarts: true, losesData: true},
			{Name: "slow disk on", inject: slowDisks, minDuration: time.Second, isTransparent: true},
			{Name: "full disk on", inject: fillDisks, minDuration: time.Second, restarts: true},
		} {
			fault.Name, fault.resources, fault.selectNodes = fault.Name+" "+role.Name, role.resources, role.selectNodes
			others = append(others, fault)
		}
	}
	for _, role := range []Fault{
		{Name: "profile holders", selectNodes: selectByLastEvent(faulthook.ServedProfile)}, {Name: "neighbors", selectNodes: selectByLastEvent(faulthook.AnswerFromReader)},
	} {
		others = append(others,
			Fault{Name: "kill " + role.Name, resources: peerProcesses, selectNodes: role.selectNodes, inject: killNodes, restarts: true},
			Fault{Name: "pause " + role.Name, resources: peerProcesses, selectNodes: role.selectNodes, inject: pauseNodes, minDuration: time.Second})
	}
	return append(first, shuffleItems(random, others)...)
}

// drawCount returns 1 or, twice as often, 2.
func (i *Injector) drawCount() int { return min(1+i.Random.IntN(3), 2) }

// shuffleMembers puts the last known leader first half of the time.
func (i *Injector) shuffleMembers() []*localcluster.Node {
	members := shuffleItems(i.Random, i.Cluster.GetRingMembers())
	if index := slices.Index(listNames(members), i.leader); i.Random.IntN(2) == 0 {
		members[0], members[index] = members[index], members[0]
	}
	return members
}

func selectMinority(i *Injector) []*localcluster.Node { return i.shuffleMembers()[:i.drawCount()] }

func selectMajority(i *Injector) []*localcluster.Node { return i.shuffleMembers()[:3] }

func selectPeers(i *Injector) []*localcluster.Node {
	return shuffleItems(i.Random, i.Cluster.GetPeers())[:i.drawCount()]
}

// selectMountedPeers selects from the first two peers if there are no mounts.
func selectMountedPeers(i *Injector) []*localcluster.Node {
	return shuffleItems(i.Random, i.Cluster.GetPeers()[:max(len(i.Cluster.GetMounts()), 2)])[:i.drawCount()]
}

func selectAllPeers(i *Injector) []*localcluster.Node { return i.Cluster.GetPeers() }

func selectSide(i *Injector) []*localcluster.Node {
	return slices.Concat(selectMinority(i), selectPeers(i))
}

func selectAll(i *Injector) []*localcluster.Node { return i.Cluster.Nodes }
