package main

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

// scenarios start from a converged cluster, so unlike the random faults they can require answers while they last.
var scenarios = map[string]func(*workload){
	"failed-holders":      (*workload).checkTwoFailedHolders,
	"corrupt-peers":       (*workload).checkTwoCorruptPeers,
	"lost-majority":       (*workload).checkLostMajority,
	"crowd":               (*workload).checkCrowd,
	"busy-directory":      (*workload).checkBusyDirectory,
	"directory-owner":     (*workload).checkDirectoryOwner,
	"power-loss":          (*workload).cutAllPower,
	"shutdown":            (*workload).checkOrderlyShutdown,
	"destroyed-copies":    (*workload).checkDestroyedCopies,
	"early-departure":     (*workload).checkDepartureBeforeArchiving,
	"fragment-collection": (*workload).checkFragmentCollection,
}

// cutAllPower stops every machine at one instant, during saves.
func (w *workload) cutAllPower() {
	w.meanInterval = minimumBusyInterval
	time.Sleep(drawDuration(time.Second, 3*time.Second))
	w.meanInterval = idleInterval
	forEachVictim(injectPowerLoss)(w.cluster, w.machines)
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

// checkTwoCorruptPeers is P3 and P4: a peer with an empty cache reads all history while two peers have many bad blocks.
func (w *workload) checkTwoCorruptPeers() {
	peers := w.listMachines(rpc.RolePeer)
	reader, victims := drawElement(peers).restartWithEmptyCache(), drawSubset(peers, replication.CopyCount-1)
	for _, victim := range victims {
		victim.admitDamage(false)
		victim.disk.flipBits("", 1, 3000)
	}
	requireNoError(w.readHistory(reader, w.views), fmt.Sprintf("P4: history is readable while %v are corrupt", victims))
}

// checkLostMajority is P5: writes are refused, reads of the current tree and of committed versions continue, and one
// restart resumes writes.
func (w *workload) checkLostMajority() {
	var committedViews []*treeView
	for _, view := range w.views {
		committedViews = append(committedViews, new(*view))
	}
	waitUntil("convergence: every member is in sync", recoveryTimeout, w.checkInSync)
	w.meanInterval = minimumBusyInterval // so that commits are in flight
	time.Sleep(time.Second)              // every member applies the commits of those views
	w.meanInterval = idleInterval
	victims := drawSubset(w.listMachines(rpc.RoleRing), w.memberCount/2+1)
	for _, victim := range victims {
		victim.killProcess()
		defer victim.startProcess()
	}
	p := drawElement(w.listMachines(rpc.RolePeer)).restartWithEmptyCache()
	if p.runWithTimeout(w.createEntries) == nil {
		reportViolationf("P5: %s wrote without %v", p.name, victims)
	}
	readPinned := func(ctx context.Context, p *peer) error {
		_, err := w.pinView(ctx, p)
		return err
	}
	for _, read := range []func(context.Context, *peer) error{w.readRandomFile, w.listEntries, w.readRecords, readPinned} {
		requireNoError(p.runWithTimeout(read), fmt.Sprintf("P5: the current tree is readable without %v", victims))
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
