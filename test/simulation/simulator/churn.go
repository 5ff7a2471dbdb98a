package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// replacementTimeout outlasts the other faults of a round.
const replacementTimeout = 5 * time.Minute

func replacePeer(m *machine) {
	if m.admitDamage(true) {
		m.cluster.removeMachine(m)
		waitForFaultDuration()
		m.cluster.addMachine(rpc.RolePeer).startProcess()
	}
}

// drainPeer discards the disk of a peer whose drain succeeds. That does not count as damage.
func drainPeer(m *machine) {
	if m.process == nil || m.process.peer == nil {
		return
	}
	m.cluster.addMachine(rpc.RolePeer).startProcess()
	err := m.process.peer.runWithTimeout(func(ctx context.Context, p *peer) error {
		if err := p.blocks.Drain(ctx); err != nil {
			return err
		}
		return p.Overlay.Leave(ctx)
	})
	trace.recordf(faultLevel, "drain %s: %v", m, err)
	if err == nil {
		trace.counts["drains"]++
		m.cluster.removeMachine(m)
	} else {
		m.killProcess()
		m.startProcess()
	}
}

// replaceMember does what an operator would: it adds a member, waits until that votes, and removes the old one.
func replaceMember(old *machine) {
	c := old.cluster
	if len(c.listMachines(rpc.RoleRing)) > c.memberCount {
		return
	}
	added := c.addMachine(rpc.RoleRing)
	added.startProcess()
	waitUntil("convergence: "+added.name+" becomes a voter", replacementTimeout, func() error {
		status, _ := c.administrator.GetStatus(context.Background())
		if !slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool { return member.Name == added.name && !isUnhealthy(member) }) {
			return fmt.Errorf("the members are %+v", status.Members)
		}
		return nil
	})
	_, stateErr := old.disk.Stat("ring/state")
	knowsMembership := stateErr == nil || old.process.transport.GetTrafficByMethod()[ringpb.MethodOpenCheckpoint.Name].SentMessages > 0
	removeMember(old)
	trace.counts["replaced members"]++
	waitForFaultDuration() // a removed member that still runs must do no harm
	c.removeMachine(old)
	if !knowsMembership {
		// If it first reached the ring after its removal, it asked for admission exactly as a new member does.
		removeMember(old)
	}
}

func removeMember(old *machine) {
	waitUntil("convergence: "+old.name+" is removed", replacementTimeout, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), namespace.DefaultTimeout)
		defer cancel()
		if err := old.cluster.administrator.RemoveMember(ctx, old.name); errkind.Of(err) != errkind.NotFound {
			return err
		}
		return nil
	})
}
