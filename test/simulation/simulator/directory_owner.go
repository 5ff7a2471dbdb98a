package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

// In the scenario "directory-owner" several peers change the directory "busy" without a pause, so that it has an owner. Besides
// its registers they save frames: each creates a new temporary name and renames it. Long names give the directory a log.

const (
	frameWriterCount = 5
	// maxFrameCount bounds the time that the checks of the whole tree take.
	maxFrameCount = 400
)

var frameNamePadding = strings.Repeat("-", 200)

var ownerOperations = []clientOperation{
	{"change busy directory", 1, (*workload).changeBusyDirectory},
	{"save frames", 1, (*workload).saveFrames},
}

// checkDirectoryOwner pauses, cuts off and kills the directory's owner, its other writers and the ring leader.
func (w *workload) checkDirectoryOwner() {
	peers := drawSubset(w.listMachines(rpc.RolePeer), frameWriterCount)
	for _, m := range peers {
		w.busy.clients = append(w.busy.clients, m.name)
	}
	w.busy.hasOwner = true
	for range 4 {
		time.Sleep(drawDuration(200*time.Millisecond, 500*time.Millisecond))
		w.busy.frameLimit += maxFrameCount / 4
		time.Sleep(drawDuration(time.Millisecond, 300*time.Millisecond))
		victims := slices.DeleteFunc(slices.Clone(peers), func(m *machine) bool { return !w.isBusyOwner(m) })
		if trace.counts["faults of a directory's owner"] += len(victims); len(victims) == 0 {
			victims = peers
		}
		if w.leader != nil && drawBoolean(0.25) {
			victims = append(victims, w.leader)
		}
		w.disturbMachine(drawElement(victims))
	}
	w.busy.clients, w.busy.hasOwner = nil, false
	w.checkHistory()
	w.checkConvergence()
	requireNoError(drawElement(w.waitForPeers()).runWithTimeout(w.listFrames), "a converged cluster lists a directory")
}

func (w *workload) isBusyOwner(m *machine) bool {
	return m.process != nil && m.process.peer != nil && m.process.peer.ring.GetOwner(w.fixtures["busy"]) == m.process.transport.Address()
}

// savedFrame is a file whose rename was acknowledged.
type savedFrame struct {
	name     string
	identity id.Identity
}

func (w *workload) saveFrames(ctx context.Context, p *peer) error {
	return runBurst(ctx, func() error {
		if len(w.busy.frames) < w.busy.frameLimit {
			if err := w.saveFrame(ctx, p); err != nil {
				return err
			}
		}
		if len(w.busy.frames) == 0 {
			return nil
		}
		frame := w.busy.frames[max(len(w.busy.frames)-1-rand.N(20), 0)]
		if err := w.checkFrameName(ctx, p, frame.name+".tmp", id.Identity{}); err != nil {
			return err
		}
		return w.checkFrameName(ctx, p, frame.name, frame.identity)
	})
}

// saveFrame uses new names, so a refusal means that an operation was applied twice, or an acknowledged one was lost.
func (w *workload) saveFrame(ctx context.Context, p *peer) error {
	target := namespace.Entry{Directory: w.fixtures["busy"], Name: fmt.Sprint("frame.", p.name, ".", w.newContentID(), frameNamePadding)}
	source := namespace.Entry{Directory: target.Directory, Name: target.Name + ".tmp"}
	file, err := p.Create(ctx, credentials, source, namespace.NewNode{Kind: version.KindFile, Mode: 0o644})
	if err == nil {
		err = w.checkFrameName(ctx, p, source.Name, file.Identity)
	}
	if err == nil {
		_, err = p.Rename(ctx, credentials, source, target, namespace.RenameNoReplace)
	}
	if err == nil {
		w.busy.frames = append(w.busy.frames, savedFrame{target.Name, file.Identity})
		trace.counts["frames"]++
	} else if getOutcome(err) == outcomeStale {
		reportViolationf("P2: %s was refused the new frame %.40s: %v", p.name, target.Name, err)
	}
	return err
}

func (w *workload) checkFrameName(ctx context.Context, p *peer, name string, expected id.Identity) error {
	location, err := p.Resolve(ctx, credentials, "busy/"+name, false)
	if err == nil && location.Node.Identity != expected {
		reportViolationf("P1: %s found %s at busy/%s, expected %s", p.name, location.Node.Identity, strings.Replace(name, frameNamePadding, "", 1), expected)
	}
	return err
}

// listFrames requires the name of every saved frame, and none of their temporary names.
func (w *workload) listFrames(ctx context.Context, p *peer) error {
	frames := w.busy.frames
	location, err := p.Resolve(ctx, credentials, "busy", false)
	if err != nil {
		return err
	}
	entries, err := p.Tree.Versions.ListEntries(ctx, location.Node.Root.Content, "", 0)
	if err != nil {
		return err
	}
	identities := map[string]id.Identity{}
	for _, entry := range entries {
		identities[entry.Name] = entry.Identity
	}
	for _, frame := range frames {
		if identities[frame.name] != frame.identity || !identities[frame.name+".tmp"].IsZero() {
			reportViolationf("P1: %s lists %s for the frame %.40s and %s for its temporary name, expected %s and none",
				p.name, identities[frame.name], frame.name, identities[frame.name+".tmp"], frame.identity)
		}
	}
	return nil
}
