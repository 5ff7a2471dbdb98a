package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	recoveryTimeout = 2 * time.Minute
	repairTimeout   = 5 * time.Minute
)

func (c *cluster) waitForPeers() (peers []*peer) {
	for _, m := range c.listMachines(rpc.RolePeer) {
		peers = append(peers, m.waitForPeer())
	}
	return peers
}

func (m *machine) waitForPeer() *peer {
	waitUntil(m.name+" starts", recoveryTimeout, func() error {
		if m.process.peer == nil {
			return errkind.Unavailable
		}
		return nil
	})
	return m.process.peer
}

func (m *machine) restartWithEmptyCache() *peer {
	m.killProcess()
	requireNoError(m.disk.RemoveAll(cacheDirectory), "remove the cache")
	m.startProcess()
	return m.waitForPeer()
}

// checkConvergence requires that a cluster without faults becomes whole again by itself.
func (w *workload) checkConvergence() {
	peers := w.waitForPeers()
	for _, p := range peers {
		waitUntil("convergence: "+p.name+" writes", recoveryTimeout, func() error { return p.runWithTimeout(w.appendRecord) })
	}
	p := drawElement(peers)
	waitUntil("convergence: every ring member votes", recoveryTimeout, func() error { return p.runWithTimeout(w.checkMembers) })
	waitUntil("convergence: every retained block has three copies", repairTimeout, func() error { return p.runWithTimeout(w.checkReplication) })
	for _, read := range []func(context.Context, *peer) error{w.listEntries, w.readRecords, w.recordView} {
		requireNoError(p.runWithTimeout(read), "P1: the current tree is readable after convergence")
	}
	w.damage = damage{}
}

func (c *cluster) checkMembers(ctx context.Context, p *peer) error {
	status, err := p.ring.GetStatus(ctx)
	if err != nil {
		return err
	}
	isUnhealthy := func(member ringclient.MemberStatus) bool { return !member.IsVoter || member.Problem != "" }
	if len(status.Members) != c.memberCount || slices.ContainsFunc(status.Members, isUnhealthy) {
		return fmt.Errorf("the members are %+v", status.Members)
	}
	return nil
}

// checkReplication requires three verified copies of each block of each version that the ring retains.
func (c *cluster) checkReplication(ctx context.Context, p *peer) error {
	pinned, err := p.Tree.Pin(ctx)
	if err != nil {
		return err
	}
	hashes := map[id.Hash]bool{}
	addHash := func(hash id.Hash, _ bool) (isNew bool) {
		isNew, hashes[hash] = !hashes[hash], true
		return isNew
	}
	for cursor := []byte(nil); ; {
		page, err := p.ring.ScanRetained(ctx, pinned.GetIndex(), 0, 1, cursor)
		if err == nil {
			_, err = p.Tree.Versions.LoadRoots(ctx, page.Versions) // one batch instead of a fetch in each walk
		}
		for index := 0; err == nil && index < len(page.Versions); index++ {
			err = p.Tree.Versions.WalkBlocks(ctx, page.Versions[index], addHash)
		}
		if err != nil {
			return err
		}
		if cursor = page.Next; cursor == nil {
			break
		}
	}
	for hash := range hashes {
		holders := slices.DeleteFunc(c.listHolders(hash), func(m *machine) bool {
			_, readErr := m.store.Get(hash)
			return readErr != nil
		})
		if len(holders) < replication.CopyCount {
			err = fmt.Errorf("block %s is only on %v", hash, holders)
		}
	}
	return err
}

// checkTwoFailedHolders is P4: a peer with an empty cache reads all history while two holders of a block are down.
func (w *workload) checkTwoFailedHolders() {
	victims := w.listMachines(rpc.RolePeer)
	if len(w.versions) > 0 {
		victims = w.listHolders(id.Hash(w.versions[len(w.versions)-1].version))
	}
	victims = drawSubset(victims, replication.CopyCount-1)
	for _, victim := range victims {
		victim.cutPower()
		defer victim.startProcess()
	}
	if drawBoolean(0.5) {
		defer w.separateMachines(victims, w.machines)() // a machine without power refuses no connection
	}
	reader := drawElement(w.selectMachines(func(m *machine) bool { return m.role == rpc.RolePeer && m.process != nil }))
	requireNoError(w.readHistory(reader.restartWithEmptyCache(), w.views), fmt.Sprintf("P4: history is readable without %v", victims))
}

// checkLostMajority is P5: writes are refused, reads of committed versions continue, and one restart resumes writes.
func (w *workload) checkLostMajority() {
	committedViews := w.views
	time.Sleep(time.Second) // every member applies the commits of those views
	victims := drawSubset(w.listMachines(rpc.RoleRing), w.memberCount/2+1)
	for _, victim := range victims {
		victim.killProcess()
		defer victim.startProcess()
	}
	p := drawElement(w.listMachines(rpc.RolePeer)).restartWithEmptyCache()
	if p.runWithTimeout(w.createEntries) == nil || p.runWithTimeout(w.readRandomFile) == nil {
		reportViolationf("P5: %s wrote or read the current tree without %v", p.name, victims)
	}
	requireNoError(w.readHistory(p, committedViews), "P5: history is readable without a majority")
	requireNoError(p.runWithTimeout(func(ctx context.Context, p *peer) error {
		index, err := p.history.ResolveWhen(ctx, "last-known")
		if err == nil {
			_, err = w.readFilesAt(ctx, p, index)
		}
		return err
	}), "P5: the last known tree is readable without a majority")
	victims[0].startProcess()
	waitUntil("P5: restarting one member resumes writes", recoveryTimeout, func() error { return p.runWithTimeout(w.createEntries) })
}
