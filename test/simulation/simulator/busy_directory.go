package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The directory "busy" changes in bursts, so that it is leased in parts. Each of its names is a register: absent, or a
// symlink whose target is its contentID. Its group is a counter, which stands for its permissions.

const (
	busyNameCount = 6
	// unusedNameCount is enough for a reader to request every class.
	unusedNameCount = 64
	maxBurstLength  = 40
	maxBurstPause   = 20 * time.Millisecond
)

// busyDirectory is what the clients were told about that directory.
type busyDirectory struct {
	registers [busyNameCount][]*registerOperation
	// group is the highest that was acknowledged or read.
	group uint32
	// clients are the peers that use only this directory, without a pause, during checkBusyDirectory.
	clients []string
	// hasOwner is set during checkDirectoryOwner, whose clients save frames while there are fewer than frameLimit.
	hasOwner   bool
	frames     []savedFrame
	frameLimit int
}

var busyOperations = []clientOperation{
	{"change busy directory", 1, (*workload).changeBusyDirectory},
	{"watch busy names", 4, (*workload).watchBusyNames},
}

// checkBusyDirectory keeps the directory busy while machines are paused, cut off and killed, the ring leader among them.
func (w *workload) checkBusyDirectory() {
	peers := drawSubset(w.listMachines(rpc.RolePeer), 4)
	for _, m := range peers {
		w.busy.clients = append(w.busy.clients, m.name)
	}
	defer func() { w.busy.clients = nil }()
	for range 4 {
		time.Sleep(drawDuration(time.Second, 2*time.Second))
		if w.leader != nil && drawBoolean(0.5) {
			w.disturbMachine(w.leader)
		} else {
			w.disturbMachine(drawElement(peers))
		}
	}
	w.checkHistory()
}

// disturbMachine pauses, cuts off or kills victim for up to 2 s.
func (w *workload) disturbMachine(victim *machine) {
	switch rand.N(3) {
	case 0:
		victim.setPaused(true)
		defer victim.setPaused(false)
	case 1:
		defer w.separateMachines([]*machine{victim}, drawElement([][]*machine{w.machines, w.listMachines(rpc.RoleRing)}))()
	default:
		victim.killProcess()
		defer victim.startProcess()
	}
	time.Sleep(drawDuration(50*time.Millisecond, 2*time.Second))
}

// drawBusyOperation makes the first two clients writers too, so that a directory has one writer at some times and several at others.
func (w *workload) drawBusyOperation(p *peer) (operation clientOperation, isClient bool) {
	index := slices.Index(w.busy.clients, p.name)
	if w.busy.hasOwner {
		return drawElement(ownerOperations), index >= 0
	}
	if index >= 2 {
		return busyOperations[1], true
	}
	return drawElement(busyOperations), index >= 0
}

func (p *peer) readParts(ctx context.Context, identities []id.Identity, reads []pointer.PartialRead) ([]pointer.Pointer, id.CommitIndex, error) {
	pointers, index, err := p.ring.ReadParts(ctx, identities, reads)
	if slices.ContainsFunc(reads, func(read pointer.PartialRead) bool { return read.IsUnchanged }) {
		trace.counts["reads confirmed by name"]++
	}
	if err == nil && index == 0 {
		trace.counts["leased reads"]++
		if p.ring.NeedsLease(identities[reads[len(reads)-1].Position]) {
			trace.counts["reads under partial leases"]++
		}
	}
	return pointers, index, err
}

// lookUpBusyName records the result unless index is that of an unused name.
func (w *workload) lookUpBusyName(ctx context.Context, p *peer, index int) (tree.Node, contentID, error) {
	callTime, minimumGroup := w.advanceTime(), w.busy.group
	location, err := p.Resolve(ctx, credentials, fmt.Sprint("busy/", index), false)
	if err != nil {
		return tree.Node{}, 0, err
	}
	if group := location.Parent.Root.GID; group < minimumGroup {
		reportViolationf("P1: a lookup on %s saw group %d of its directory, after %d was acknowledged or read", p.name, group, minimumGroup)
	}
	w.busy.group = max(w.busy.group, location.Parent.Root.GID)
	content := absentContent
	if location.Node.Exists() {
		target, err := strconv.Atoi(namespace.GetSymlinkTarget(location.Node.Root))
		requireNoError(err, fmt.Sprintf("P1: the entry busy/%d on %s leads to a symlink that exists", index, p.name))
		content = contentID(target)
	}
	if index < busyNameCount {
		w.busy.registers[index] = append(w.busy.registers[index], newRead(content, callTime, w.advanceTime()))
		trace.recordf(operationLevel, "%s found %d at busy/%d", p.name, content, index)
	}
	return location.Node, content, nil
}

// runBurst repeats step, with short pauses, until it fails.
func runBurst(ctx context.Context, step func() error) (err error) {
	for count := rand.N(maxBurstLength); count > 0 && err == nil && ctx.Err() == nil; count-- {
		err = step()
		time.Sleep(drawDuration(time.Microsecond, maxBurstPause))
	}
	return err
}

func (w *workload) watchBusyNames(ctx context.Context, p *peer) error {
	for index := 0; index < unusedNameCount && drawBoolean(0.97); index++ {
		if _, _, err := w.lookUpBusyName(ctx, p, busyNameCount+index); err != nil {
			return err
		}
	}
	return runBurst(ctx, func() error {
		_, _, err := w.lookUpBusyName(ctx, p, rand.N(busyNameCount))
		return err
	})
}

func (w *workload) changeBusyDirectory(ctx context.Context, p *peer) error {
	return runBurst(ctx, func() error {
		if drawBoolean(0.1) {
			return w.incrementBusyGroup(ctx, p)
		}
		return w.toggleBusyName(ctx, p, rand.N(busyNameCount))
	})
}

func (w *workload) incrementBusyGroup(ctx context.Context, p *peer) error {
	directory, err := p.EditAttributes(ctx, credentials, w.fixtures["busy"], func(_ *namespace.Credentials, root *version.Root) error {
		root.GID++
		return nil
	})
	if err == nil {
		w.busy.group = max(w.busy.group, directory.Root.GID)
	}
	return err
}

// toggleBusyName creates the name if it is absent, and otherwise removes it.
func (w *workload) toggleBusyName(ctx context.Context, p *peer, index int) error {
	base, expected, err := w.lookUpBusyName(ctx, p, index)
	if err != nil {
		return err
	}
	entry := namespace.Entry{Directory: w.fixtures["busy"], Name: fmt.Sprint(index)}
	operation := &registerOperation{expected: expected, replacement: absentContent, callTime: w.advanceTime()}
	w.busy.registers[index] = append(w.busy.registers[index], operation)
	if base.Exists() {
		entry.Base = namespace.GetBase(base)
		_, err = p.Unlink(ctx, credentials, entry)
	} else {
		operation.replacement = w.newContentID()
		target := version.NewInlineContent([]byte(fmt.Sprint(operation.replacement)))
		_, err = p.Create(ctx, credentials, entry, namespace.NewNode{Kind: version.KindSymlink, Mode: 0o777, Content: target})
	}
	operation.outcome, operation.returnTime = getOutcome(err), w.advanceTime()
	trace.recordf(operationLevel, "%s changed busy/%d: %+v", p.name, index, *operation)
	if operation.outcome == outcomeStale {
		return nil
	}
	return err
}
