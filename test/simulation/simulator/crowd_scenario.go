package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

const (
	minCrowdSize                  = 8
	shotBlockCount, shotBatchSize = 64, 8
	shotBlockSize                 = 2 << 10
	// maxResponseDelay lets a neighbor's response arrive after the sweep, and before the timeout of its request.
	maxResponseDelay = 15 * time.Second
)

// shot is blocks that no version contains. Each repeats marker, so that each of its data fragments has that too.
type shot struct {
	marker string
	hashes []id.Hash
	upload storage.Upload // keeps the blocks from collection
}

// neighborFault hits a neighbor when the first request for what it has offered arrives. Either function may be nil.
type neighborFault struct {
	name            string
	prepare, inject func(*machine)
}

var neighborFaults = []neighborFault{
	{name: "vanishes", inject: (*machine).cutPower},
	{name: "is paused", inject: func(m *machine) { m.setPaused(true) }},
	{name: "evicts its offers", inject: func(m *machine) {
		requireNoError(m.process.peer.runWithTimeout(func(ctx context.Context, p *peer) error { return p.blocks.ClearCache(ctx) }), "clear the cache")
	}},
	{name: "has a corrupt cache", prepare: func(m *machine) {
		time.Sleep(time.Second) // the cache writes its queue
		m.killProcess()
		m.disk.flipBits(cacheDirectory, 1, 100)
		m.startProcess()
		m.waitForPeer()
	}},
}

// checkCrowd has all peers read new blocks together: once for each of neighborFaults, and once during their purge.
func (w *workload) checkCrowd() {
	for len(w.listMachines(rpc.RolePeer)) < minCrowdSize {
		w.addMachine(rpc.RolePeer).startProcess()
	}
	w.checkConvergence()
	for _, kind := range neighborFaults {
		waitUntil("swarm: neighbors serve a crowd in which one "+kind.name, recoveryTimeout, func() error { return w.runCrowdWithFault(kind) })
		w.checkConvergence()
	}
	waitUntil("swarm: neighbors serve a crowd during a purge", recoveryTimeout, w.runCrowdWithPurge)
}

func (p *peer) uploadShot() *shot {
	s := &shot{marker: rand.Text()}
	requireNoError(p.runWithTimeout(func(ctx context.Context, p *peer) error {
		s.upload = p.Tree.NewUpload()
		for index := range shotBlockCount {
			line := fmt.Appendf(nil, "%s %04d ", s.marker, index)
			hash, err := s.upload.Put(ctx, bytes.Repeat(line, shotBlockSize/len(line)))
			if s.hashes = append(s.hashes, hash); err != nil {
				return err
			}
		}
		return s.upload.Wait(ctx)
	}), "a converged cluster accepts an upload")
	return s
}

// readBlocks reads one batch at a time, and prefetches the next.
func (s *shot) readBlocks(ctx context.Context, p *peer) error {
	for start := 0; start < len(s.hashes); start += shotBatchSize {
		end := start + shotBatchSize
		p.blocks.Prefetch(sliceutil.Map(s.hashes[end:min(end+shotBatchSize, len(s.hashes))], blockslice.NewWholeRequest), drawElement([]int64{0, 1 << 20}))
		blocks, err := p.blocks.GetMany(ctx, s.hashes[start:end])
		if err != nil {
			return err
		}
		if !slices.Equal(sliceutil.Map(blocks, id.HashBlock), s.hashes[start:end]) {
			reportViolationf("P3: blocks %d to %d of a shot have wrong bytes on %s", start, end, p.name)
		}
	}
	return nil
}

// runCrowd calls read for all readers at about the same time. It fails unless their metrics count a block from a neighbor.
func runCrowd(readers []*machine, read func(*peer)) error {
	var running sync.WaitGroup
	hitCount := 0
	for _, m := range readers {
		running.Go(func() {
			p := m.process.peer
			previousCount := p.countNeighborHits()
			time.Sleep(drawDuration(time.Millisecond, 100*time.Millisecond))
			read(p)
			addedCount := p.countNeighborHits() - previousCount
			hitCount += addedCount
		})
	}
	running.Wait()
	if trace.counts["blocks from neighbors"] += hitCount; hitCount == 0 {
		return errors.New("no block came from a neighbor")
	}
	return nil
}

// runCrowdWithFault is P3 and P4. The victims read first, so that the holders name them.
func (w *workload) runCrowdWithFault(kind neighborFault) error {
	peers := drawSubset(w.listMachines(rpc.RolePeer), len(w.machines))
	victims, readers := peers[:replication.CopyCount-1], peers[replication.CopyCount-1:]
	s := readers[0].process.peer.uploadShot()
	defer s.upload.Close()
	read := func(p *peer) {
		requireNoError(p.runWithTimeout(s.readBlocks), fmt.Sprintf("P4: %s reads a shot while each of %v %s", p.name, victims, kind.name))
	}
	for _, victim := range victims {
		if read(victim.process.peer); kind.prepare != nil {
			kind.prepare(victim)
		}
	}
	var asked []*machine
	w.onNeighborRequest = func(m *machine) time.Duration {
		if slices.Contains(victims, m) && !slices.Contains(asked, m) {
			trace.recordf(faultLevel, "neighbor %s %s", m, kind.name)
			if asked = append(asked, m); kind.inject != nil {
				kind.inject(m)
			}
		}
		return 0
	}
	err := runCrowd(readers, read)
	w.onNeighborRequest = nil
	for _, victim := range victims {
		victim.setPaused(false)
		victim.startProcess()
		victim.waitForPeer()
	}
	if len(asked) == 0 {
		return fmt.Errorf("no reader asked %v", victims)
	}
	return err
}

// runCrowdWithPurge starts an erasure at the first request to a neighbor. The readers keep evicting and reading until
// it has ended, and some responses of neighbors are delayed.
func (w *workload) runCrowdWithPurge() error {
	peers := w.listMachines(rpc.RolePeer)
	writer := drawElement(peers).process.peer
	s := writer.uploadShot()
	isStarted, isErased := false, false
	w.onNeighborRequest = func(*machine) time.Duration {
		if !isStarted {
			isStarted = true
			go func() {
				s.upload.Close()
				waitUntil("purge: every peer erases", repairTimeout, writer.eraseGarbage)
				isErased = true
			}()
		}
		return drawElement([]time.Duration{0, 0, 0, drawDuration(time.Second, maxResponseDelay)})
	}
	err := runCrowd(peers, func(p *peer) {
		for isLast := false; !isLast; time.Sleep(drawDuration(10*time.Millisecond, time.Second)) {
			if err := p.runWithTimeout(s.readBlocks); err != nil && (!isStarted || !errors.Is(err, errkind.NotFound) && !errors.Is(err, errkind.Unavailable)) {
				reportViolationf("P4: %s reads a shot around its purge: %v", p.name, err)
			}
			if isLast = isErased || !isStarted; !isLast && drawBoolean(0.3) {
				requireNoError(p.runWithTimeout(func(ctx context.Context, p *peer) error { return p.blocks.ClearCache(ctx) }), "clear the cache")
			}
		}
	})
	if w.onNeighborRequest = nil; !isStarted {
		s.upload.Close()
		return errors.New("no reader asked a neighbor")
	}
	waitUntil("purge: the erasure ends", repairTimeout, func() error { return checkCondition(isErased) })
	for _, delay := range []time.Duration{0, maxResponseDelay + archiveDelay} {
		time.Sleep(delay)
		for _, m := range peers {
			s.requireErased(m)
		}
	}
	return err
}

func checkCondition(isMet bool) error {
	if !isMet {
		return errkind.Unavailable
	}
	return nil
}

// eraseGarbage is what a purge does after its tombstones.
func (p *peer) eraseGarbage() error {
	defer scheduler.enterProcess(scheduler.enterProcess(p.processID))
	return retention.RunWithHold(context.Background(), p.ring, func(ctx context.Context, hold *retention.Hold) error {
		if _, err := hold.Renew(ctx, p.collector.NewErasureDemand()); err != nil {
			return err
		}
		erasure, err := p.collector.Erase(ctx, hold, nil)
		if err == nil {
			err = erasure.Wait(ctx)
		}
		if err == nil && erasure.Report.SkippedPeerCount > 0 {
			err = fmt.Errorf("the erasure skipped %d peers", erasure.Report.SkippedPeerCount)
		}
		return err
	})
}

func (s *shot) requireErased(m *machine) {
	if paths := m.disk.findFilesWith("", []byte(s.marker)); len(paths) > 0 {
		reportViolationf("purge: %s has purged bytes in %v", m, paths)
	}
	if cached := sliceutil.Filter(sliceutil.Map(s.hashes, blockslice.NewWholeRequest), m.process.peer.cache.Contains); len(cached) > 0 {
		reportViolationf("purge: %s caches %d purged blocks", m, len(cached))
	}
}
