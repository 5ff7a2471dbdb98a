package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxExposure is how long after a holder's departure a block that waited for the archive may need its other holders.
const maxExposure = 2 * time.Second

// substituteExposure is how long a substitute may take to archive a block: the pause after its last round, and a round.
const substituteExposure = 350 * time.Millisecond

// growForArchive adds peers to a cluster that is too small for the archive.
func (w *workload) growForArchive() {
	if w.getCode().Width > 0 {
		return
	}
	for w.getCode().Width == 0 {
		w.addMachine(rpc.RolePeer).startProcess()
	}
	w.checkConvergence()
}

// stopClients ends every operation. Once it returns, all that is retained is archived, and no cache has a block.
func (w *workload) stopClients() (resume func()) {
	w.meanInterval = 0
	for _, m := range w.listMachines(rpc.RolePeer) {
		m.restartWithEmptyCache()
	}
	p := drawElement(w.waitForPeers())
	w.checkFragments(p)
	w.findMachine(p.name).restartWithEmptyCache()
	return func() { w.meanInterval = drawElement([]time.Duration{maximumBusyInterval, idleInterval}) }
}

// checkDestroyedCopies reads all history after every whole copy of some blocks, or of all, has been destroyed along with
// as many fragments as the code tolerates. Saves and collections then race with the restoration.
func (w *workload) checkDestroyedCopies() {
	w.growForArchive()
	resumeClients := w.stopClients()
	code, peers := w.getCode(), drawSubset(w.listMachines(rpc.RolePeer), len(w.machines))
	var holders []*machine
	if len(w.versions) > 0 {
		holders = w.listHolders(id.Hash(w.versions[len(w.versions)-1].version))
	}
	toleratedCount := code.Width - code.DataCount
	if len(holders) == 0 || len(holders) > toleratedCount || drawBoolean(0.3) {
		holders = nil
		for _, m := range peers {
			m.killProcess()
			requireNoError(m.disk.RemoveAll(storeDirectory), "remove the block store")
		}
	}
	others := slices.DeleteFunc(slices.Clone(peers), func(m *machine) bool { return slices.Contains(holders, m) })
	corrupted := others[:rand.N(toleratedCount-len(holders)+1)]
	for _, m := range corrupted {
		m.disk.flipBits(archiveDirectory, 1, drawElement([]int{1, 100, 3000}))
	}
	for _, m := range holders {
		m.replaceDisk(vfs.NewCrashableMem())
	}
	w.damage.peerCount = len(peers)
	trace.counts["destructions of all copies"]++
	trace.recordf(faultLevel, "wipe %v (none: every block store), and corrupt the fragments of %v", holders, corrupted)
	for _, m := range others {
		m.startProcess()
	}
	for _, m := range others {
		m.waitForPeer()
	}
	reader := drawElement(others).process.peer
	if drawBoolean(0.5) {
		w.readHistoryWithoutCopies(reader, holders)
	}
	for _, m := range holders {
		m.startProcess()
	}
	resumeClients()
	for range 3 {
		time.Sleep(drawDuration(100*time.Millisecond, 10*time.Second))
		_ = reader.runWithTimeout(w.collectGarbage) // it may refuse while buckets are unreachable
	}
	w.meanInterval = idleInterval
	w.waitForRestoration()
}

// readHistoryWithoutCopies sometimes takes the ring's majority away, and sometimes makes the holders silent.
func (w *workload) readHistoryWithoutCopies(reader *peer, holders []*machine) {
	views := w.views
	if drawBoolean(0.5) {
		views = nil
		for _, member := range drawSubset(w.listMachines(rpc.RoleRing), w.memberCount/2+1) {
			member.killProcess()
			defer member.startProcess()
		}
	}
	if drawBoolean(0.5) {
		defer w.separateMachines(holders, w.machines)()
	}
	requireNoError(w.readHistory(reader, views), "P4: archived history is readable without a whole copy")
}

func (w *workload) waitForRestoration() {
	p := drawElement(w.waitForPeers())
	waitUntil("P4: the archive restores every retained block", repairTimeout, func() error {
		return p.runWithTimeout(func(ctx context.Context, p *peer) error { return w.checkReplication(ctx, p, 1) })
	})
}

// checkDepartureBeforeArchiving lets one holder of a new version leave silently, and the others maxExposure later.
func (w *workload) checkDepartureBeforeArchiving() {
	w.growForArchive()
	w.meanInterval = 0
	defer func() { w.meanInterval = idleInterval }()
	time.Sleep(2 * time.Second) // the clients stop
	writer, knownCount := drawElement(w.waitForPeers()), len(w.versions)
	for len(w.versions) == knownCount {
		requireNoError(writer.runWithTimeout(w.writeFile), "a converged cluster accepts writes")
	}
	holders := w.listHolders(id.Hash(w.versions[len(w.versions)-1].version))
	if len(holders) != replication.CopyCount {
		return
	}
	holders = drawSubset(holders, len(holders))
	time.Sleep(drawDuration(time.Millisecond, time.Second))
	// Nobody watches a substitute, so a block depends on it until it has archived the block itself.
	if slices.ContainsFunc(holders[0].process.peer.blocks.ListHeldBuckets(), func(held replication.BucketMembers) bool { return !held.IsMember }) {
		time.Sleep(substituteExposure)
	}
	w.damage.peerCount = len(holders)
	trace.counts["departures before archiving"]++
	for index, m := range holders {
		w.separateMachines([]*machine{m}, w.machines)
		if w.removeMachine(m); index == 0 {
			w.meanInterval = idleInterval
			time.Sleep(maxExposure)
		}
	}
	for range holders {
		w.addMachine(rpc.RolePeer).startProcess()
	}
	if m := w.findMachine(writer.name); m != nil {
		m.restartWithEmptyCache()
	}
	w.waitForRestoration()
}

// checkFragmentCollection requires that collections, which race with saves and their encoding, remove the fragments of
// the versions whose whole copies they have removed.
func (w *workload) checkFragmentCollection() {
	w.growForArchive()
	p := drawElement(w.waitForPeers())
	w.meanInterval = maximumBusyInterval
	for range 5 {
		time.Sleep(drawDuration(time.Second, archiveDelay))
		_ = p.runWithTimeout(w.collectGarbage) // a client's collection may be running
	}
	w.meanInterval = idleInterval
	var collected []id.Hash
	for _, known := range w.versions {
		if len(w.listHolders(id.Hash(known.version))) == 0 {
			collected = append(collected, id.Hash(known.version))
		}
	}
	waitUntil("archive: collected versions have no fragments", repairTimeout, func() (leakErr error) {
		_ = p.runWithTimeout(w.collectGarbage)
		err := w.visitFragments(collected, func(m *machine, f fragment.Fragment) {
			leakErr = fmt.Errorf("%s has fragment %d of %d of block %s, which is on %v", m, f.Index, f.Width, f.Hash, w.listHolders(f.Hash))
		})
		return cmp.Or(err, leakErr)
	})
	trace.counts["collected versions"] += len(collected)
}
