package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// addElement records a write that must never conflict.
func (w *workload) addElement(set growingSet, write func(contentID) error) error {
	content, element := w.newContentID(), &setElement{}
	set[content] = element
	err := write(content)
	trace.recordf(operationLevel, "added element %d: %v", content, err)
	if err == nil {
		element.markVisible(w.advanceTime())
	}
	element.isRefused = getOutcome(err) == outcomeFailed
	return err
}

// createEntries creates files in one directory from several goroutines, which makes that directory contended.
func (w *workload) createEntries(ctx context.Context, p *peer) error {
	var group errgroup.Group
	for range 1 + rand.N(3) {
		group.Go(func() error {
			return w.addElement(w.entries, func(content contentID) error {
				entry := namespace.Entry{Directory: w.fixtures["entries"], Name: fmt.Sprint(content)}
				_, err := p.Create(ctx, credentials, entry, namespace.NewNode{Kind: version.KindFile})
				return err
			})
		})
	}
	return group.Wait()
}

func (w *workload) listEntries(ctx context.Context, p *peer) error {
	return w.listDirectory(ctx, p, "entries", w.entries)
}

func (w *workload) listDirectory(ctx context.Context, p *peer, name string, entries growingSet) error {
	callTime := w.advanceTime()
	var children []tree.Child
	err := p.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(ctx, w.fixtures[name])
		if err == nil {
			children, err = snapshot.List(ctx, directory, "", math.MaxUint16)
		}
		return err
	})
	if err != nil {
		return err
	}
	var elements []contentID
	for _, child := range children {
		number, _ := strconv.ParseUint(child.Name, 10, 64) // zero is no element
		elements = append(elements, contentID(number))
	}
	requireNoError(entries.checkRead(elements, callTime, w.advanceTime()), "P1: the listing on "+p.name)
	return nil
}

func (w *workload) appendRecord(ctx context.Context, p *peer) error {
	location, err := p.Resolve(ctx, credentials, "log", false)
	if err != nil {
		return err
	}
	if !location.Node.Exists() {
		return errkind.NotFound
	}
	return w.addElement(w.appends, func(content contentID) error {
		_, _, err := p.UpdateContent(ctx, credentials, namespace.ContentUpdate{Identity: location.Node.Identity, GetContent: func(change *namespace.Change, current tree.Node) (appended version.Content, err error) {
			editor := change.NewFileEditor(current.Root.Content)
			defer editor.Close()
			if err = editor.WriteAt(ctx, binary.BigEndian.AppendUint64(nil, uint64(content)), editor.Size()); err == nil {
				appended, err = editor.Flush(ctx)
			}
			return appended, tree.ClassifyBlockError(err)
		}})
		return err
	})
}

func (w *workload) readRecords(ctx context.Context, p *peer) error {
	callTime := w.advanceTime()
	location, err := p.Resolve(ctx, credentials, "log", false)
	var data []byte
	if err == nil && location.Node.Exists() {
		data, err = p.readData(ctx, location.Node.Root)
	}
	if err != nil {
		return err
	}
	var elements []contentID
	for record := range slices.Chunk(data, contentIDSize) {
		elements = append(elements, contentID(binary.BigEndian.Uint64(record)))
	}
	requireNoError(w.appends.checkRead(elements, callTime, w.advanceTime()), "P1: the appended file on "+p.name)
	return nil
}

// moveToken checks that a file is in exactly one of two directories, and moves it to the other.
func (w *workload) moveToken(ctx context.Context, p *peer) error {
	var isPresent [2]bool
	err := p.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		for index, path := range []string{"token", "moved/token"} {
			location, err := p.ResolveAt(ctx, snapshot, credentials, path, false)
			if err != nil {
				return err
			}
			isPresent[index] = location.Node.Exists()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if isPresent[0] == isPresent[1] {
		reportViolationf("P3: %s sees half of a rename: the file's presence in the two directories is %v", p.name, isPresent)
	}
	source, target := namespace.Entry{Directory: id.RootIdentity, Name: "token"}, namespace.Entry{Directory: w.fixtures["moved"], Name: "token"}
	if isPresent[1] {
		source, target = target, source
	}
	if _, err = p.Rename(ctx, credentials, source, target, namespace.RenameNoReplace); errkind.Of(err) == errkind.NotFound {
		return nil // another client moved it first
	}
	return err
}
