package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	clientsPerPeer = 2

	// The values of workload.meanInterval during faults, and while the cluster converges.
	minimumBusyInterval = 10 * time.Millisecond
	maximumBusyInterval = 50 * time.Millisecond
	idleInterval        = 500 * time.Millisecond
)

var credentials = &namespace.Credentials{User: "simulator"}

// workload is the clients, with the record of everything that they were told.
type workload struct {
	*cluster
	// meanInterval is the time between two operations in the whole cluster; zero until the fixtures exist.
	meanInterval time.Duration
	logicalTime  int64
	fixtures     map[string]id.Identity // by name in the root directory

	registers                  [3][]*registerOperation // by file index
	entries, appends, unpacked growingSet
	versions                   []*knownVersion
	views                      []*treeView
	locks                      lockHistory
	busy                       busyDirectory
}

// clientOperation reports violations itself, and returns an error only if the system did not answer.
type clientOperation struct {
	name   string
	weight int
	run    func(*workload, context.Context, *peer) error
}

var clientOperations = []clientOperation{
	{"read", 30, (*workload).readRandomFile},
	{"write", 25, (*workload).writeFile},
	{"slow write", 1, (*workload).writeFileSlowly},
	{"create", 6, (*workload).createEntries},
	{"list", 4, (*workload).listEntries},
	{"unpack", 1, (*workload).unpackFiles},
	{"list unpacked", 1, (*workload).listUnpackedFiles},
	{"append", 4, (*workload).appendRecord},
	{"read log", 4, (*workload).readRecords},
	{"move", 6, (*workload).moveToken},
	{"lock", 4, (*workload).holdLock},
	{"read version", 10, (*workload).readRandomVersion},
	{"version line", 2, (*workload).checkVersionLine},
	{"pin", 2, (*workload).recordView},
	{"read past", 4, (*workload).readRandomView},
	{"collect", 1, (*workload).collectGarbage},
}

func startWorkload() *workload {
	w := &workload{cluster: &cluster{shape: drawShape()}, fixtures: map[string]id.Identity{}, entries: growingSet{}, appends: growingSet{}, unpacked: growingSet{}}
	var mix []clientOperation
	for _, operation := range slices.Concat(clientOperations, busyOperations) {
		mix = append(mix, slices.Repeat([]clientOperation{operation}, operation.weight*drawElement([]int{1, 10, 10, 30}))...)
	}
	w.startClients = func(p *peer) {
		for range clientsPerPeer {
			go w.runClient(p, mix)
		}
	}
	w.startMachines()
	p := drawElement(w.waitForPeers())
	for name, kind := range map[string]version.Kind{
		"files": version.KindDirectory, "entries": version.KindDirectory, "unpacked": version.KindDirectory, "moved": version.KindDirectory,
		"busy": version.KindDirectory, "log": version.KindFile, "token": version.KindFile,
	} {
		requireNoError(p.runWithTimeout(func(ctx context.Context, p *peer) error {
			node, err := p.Create(ctx, credentials, namespace.Entry{Directory: id.RootIdentity, Name: name}, namespace.NewNode{Kind: kind, Mode: 0o777})
			w.fixtures[name] = node.Identity
			return err
		}), "a new cluster accepts writes")
	}
	return w
}

// runClient runs until its peer's process is killed.
func (w *workload) runClient(p *peer, mix []clientOperation) {
	for {
		// Waking at least once a second, a client follows a change of the rate.
		meanDelay := w.meanInterval * time.Duration(clientsPerPeer*len(w.listMachines(rpc.RolePeer)))
		delay := time.Duration(rand.ExpFloat64() * float64(meanDelay))
		operation, isBusyClient := w.drawBusyOperation(p)
		if isBusyClient {
			delay = maxBurstPause
		} else {
			operation = drawElement(mix)
		}
		if meanDelay == 0 || delay > time.Second {
			time.Sleep(time.Second)
			continue
		}
		time.Sleep(delay)
		ctx, cancel := context.WithTimeout(context.Background(), drawDuration(10*time.Millisecond, 10*time.Second))
		trace.recordf(operationLevel, "%s calls %s", p.name, operation.name)
		err := operation.run(w, ctx, p)
		cancel()
		trace.recordf(operationLevel, "%s returns from %s: %v", p.name, operation.name, err)
		switch errkind.Of(err) {
		case errkind.None:
			trace.counts["operations"]++
		case errkind.Unavailable, errkind.OutcomeUnknown, errkind.Overloaded, errkind.NoSpace:
			trace.counts["unanswered operations"]++
		default:
			reportViolationf("%s on %s failed with kind %q, which no fault justifies: %v", operation.name, p.name, errkind.Of(err), err)
		}
	}
}

// advanceTime returns a new logical time. It orders the events of one instant of the fake clock.
func (w *workload) advanceTime() int64 {
	w.logicalTime++
	return w.logicalTime
}

func (w *workload) newContentID() contentID { return contentID(w.advanceTime()) }

func getOutcome(err error) outcome {
	switch errkind.Of(err) {
	case errkind.None:
		return outcomeApplied
	case errkind.OutcomeUnknown:
		return outcomeUnknown
	case errkind.Stale, errkind.Exists, errkind.NotFound:
		return outcomeStale
	default:
		return outcomeFailed
	}
}

func (w *workload) checkHistory() {
	for index, operations := range w.registers {
		requireNoError(checkRegister(operations, w.logicalTime), fmt.Sprintf("P1 and P2: file %d", index))
	}
	for index, operations := range w.busy.registers {
		requireNoError(checkRegister(operations, w.logicalTime), fmt.Sprintf("P1 and P2: busy/%d", index))
	}
}
