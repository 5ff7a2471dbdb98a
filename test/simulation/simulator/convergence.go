package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/witness"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	recoveryTimeout = 2 * time.Minute
	repairTimeout   = 5 * time.Minute

	// concurrentWalkCount versions are walked at once. In series, their fetches can exceed the timeout of an operation.
	concurrentWalkCount = 32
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
	p := drawElement(peers)
	checkCopies := func(copyCount int) func() error {
		return func() error {
			return p.runWithTimeout(func(ctx context.Context, p *peer) error { return w.checkReplication(ctx, p, copyCount) })
		}
	}
	waitUntil("convergence: every ring member votes", recoveryTimeout, func() error { return p.runWithTimeout(w.checkMembers) })
	waitUntil("P4: every retained block is found", recoveryTimeout, checkCopies(1))
	for _, writer := range peers {
		waitUntil("convergence: "+writer.name+" writes", recoveryTimeout, func() error { return writer.runWithTimeout(w.appendRecord) })
	}
	waitUntil("convergence: every retained block has three copies", repairTimeout, checkCopies(replication.CopyCount))
	for _, read := range []func(context.Context, *peer) error{w.listEntries, w.listUnpackedFiles, w.readRecords, w.recordView} {
		requireNoError(p.runWithTimeout(read), "P1: the current tree is readable after convergence")
	}
	w.checkFragments(p)
	w.damage = &damage{}
}

func isUnhealthy(member ringclient.MemberStatus) bool { return !member.IsVoter || member.Problem != "" }

func (c *cluster) checkMembers(ctx context.Context, p *peer) error {
	status, err := p.ring.GetStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.Members) != c.memberCount || slices.ContainsFunc(status.Members, isUnhealthy) {
		return fmt.Errorf("the members are %+v", status.Members)
	}
	return nil
}

// checkInSync requires that every member is in sync, and that the witnesses are as many as the peers allow and all answer.
func (c *cluster) checkInSync() error {
	status, _ := c.administrator.GetStatus(context.Background())
	if len(status.Witnesses) != min(witness.MaxCount, len(c.listMachines(rpc.RolePeer))) ||
		slices.ContainsFunc(status.Witnesses, func(listed ringclient.WitnessStatus) bool { return !listed.IsReachable }) ||
		slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool { return !member.IsInSync }) {
		return fmt.Errorf("the members are %+v, and the witnesses %+v", status.Members, status.Witnesses)
	}
	return nil
}

// listRetainedBlocks returns the blocks of each version that the ring retains.
func listRetainedBlocks(ctx context.Context, p *peer) (map[id.Hash]bool, error) {
	pinned, err := p.Tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	hashes := map[id.Hash]bool{}
	addHash := func(hash id.Hash, _ bool) (isNew bool) {
		mu.Lock()
		defer mu.Unlock()
		isNew, hashes[hash] = !hashes[hash], true
		return isNew
	}
	for cursor := []byte(nil); ; {
		page, err := p.ring.ScanRetained(ctx, pinned.GetIndex(), 0, 1, cursor)
		if err == nil {
			_, err = p.Tree.Versions.LoadRoots(ctx, page.Versions) // one batch instead of a fetch in each walk
		}
		if err != nil {
			return nil, err
		}
		var walks errgroup.Group
		walks.SetLimit(concurrentWalkCount)
		for _, retained := range page.Versions {
			walks.Go(func() error { return p.Tree.Versions.WalkBlocks(ctx, retained, addHash) })
		}
		if err := walks.Wait(); err != nil {
			return nil, err
		}
		if cursor = page.Next; cursor == nil {
			return hashes, nil
		}
	}
}

// checkReplication requires copyCount verified copies of each retained block.
func (c *cluster) checkReplication(ctx context.Context, p *peer, copyCount int) error {
	hashes, err := listRetainedBlocks(ctx, p)
	for hash := range hashes {
		holders := slices.DeleteFunc(c.listHolders(hash), func(m *machine) bool {
			_, readErr := m.store.Get(hash)
			return readErr != nil
		})
		if len(holders) < copyCount {
			err = fmt.Errorf("block %s is only on %v", hash, holders)
		}
	}
	return err
}
