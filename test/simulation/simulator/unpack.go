package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
)

// unpackFiles makes a burst of deferred creates as the mount does, each with one commit.
func (w *workload) unpackFiles(ctx context.Context, p *peer) error {
	directory, err := p.Resolve(ctx, credentials, "unpacked", false)
	for remainingCount := 3 + rand.N(4); remainingCount > 0 && err == nil; remainingCount-- {
		err = w.addElement(w.unpacked, func(content contentID) error {
			entry := namespace.Entry{Directory: directory.Node.Identity, Name: fmt.Sprint(content)}
			file := p.PrepareFile(credentials, directory.Node, entry.Name, 0o644, 0)
			_, err := p.CommitFile(ctx, credentials, entry, namespace.DeferredFile{Root: *file.Root})
			if errors.Is(err, errkind.Exists) {
				reportViolationf("P2: %s has created a name that only it uses, and finds it taken", p.name)
			}
			return err
		})
	}
	return err
}

func (w *workload) listUnpackedFiles(ctx context.Context, p *peer) error {
	return w.listDirectory(ctx, p, "unpacked", w.unpacked)
}
