package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// unpackFiles makes a burst of exclusive creates as the mount does, so that most take a reservation and one commit.
func (w *workload) unpackFiles(ctx context.Context, p *peer) (err error) {
	mountCredentials := *credentials
	mountCredentials.IsMount = true
	for remainingCount := 3 + rand.N(4); remainingCount > 0 && err == nil; remainingCount-- {
		err = w.addElement(w.unpacked, func(content contentID) error {
			return createExclusively(ctx, p, &mountCredentials, namespace.Entry{Directory: w.fixtures["unpacked"], Name: fmt.Sprint(content)})
		})
	}
	return err
}

func createExclusively(ctx context.Context, p *peer, credentials *namespace.Credentials, entry namespace.Entry) error {
	isRecalled, isFinished := goroutine.NewSignal(), make(chan struct{})
	reservation, directory := p.ReserveName(ctx, entry, func(context.Context) error {
		isRecalled.Notify()
		<-isFinished
		return nil
	})
	if reservation == nil {
		close(isFinished)
		_, err := p.Create(ctx, credentials, entry, namespace.NewNode{Kind: version.KindFile, IsExclusive: true})
		return err
	}
	defer close(isFinished)
	defer reservation.End()
	isRecalled.WaitWithTimeout(ctx, rand.N(50*time.Millisecond)) // The file is open.
	file := p.PrepareFile(credentials, directory, entry.Name, 0o644)
	_, err := p.CommitFile(ctx, credentials, entry, namespace.DeferredFile{Root: *file.Root, IsReserved: true})
	if errors.Is(err, errkind.Exists) {
		reportViolationf("P2: %s has reserved a name that only it uses, and finds it taken", p.name)
	}
	trace.counts["reserved names"]++
	return err
}

func (w *workload) listUnpackedFiles(ctx context.Context, p *peer) error {
	// A failed lookup recalls the delegation.
	if _, err := p.Resolve(ctx, credentials, "unpacked/missing", false); err != nil {
		return err
	}
	return w.listDirectory(ctx, p, "unpacked", w.unpacked)
}
