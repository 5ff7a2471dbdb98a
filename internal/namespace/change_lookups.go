package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel looks names up before it sends a change, and in a contended directory each lookup is a round trip to the ring.
// These functions need fewer for a caller whose change is known. See journal/frame-steps.md.

// IsProbablyUnused reports, without I/O, whether an exclusive create of entry is likely to succeed at the directory's owner.
func (n *Namespace) IsProbablyUnused(ctx context.Context, credentials *Credentials, entry Entry) bool {
	directory := n.Tree.GetLastSeen(entry.Directory)
	return directory.IsDirectory() && (n.IsContended(entry.Directory) || n.hasOtherOwner(entry.Directory)) &&
		credentials.CheckDirectory(directory, AccessWrite|AccessExecute) == nil && n.Tree.GuessEntry(ctx, directory, entry.Name).Identity.IsZero()
}

// LookUpRename returns the nodes of two names in directory, which the caller is about to rename, with one read of the ring.
func (n *Namespace) LookUpRename(ctx context.Context, directory id.Identity, sourceName, targetName string) (source, target Location, err error) {
	err = n.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		parent, err := snapshot.Load(ctx, directory)
		source, target = Location{Parent: parent, Name: sourceName}, Location{Parent: parent, Name: targetName}
		for _, location := range []*Location{&source, &target} {
			if err == nil {
				location.Node, err = snapshot.Lookup(ctx, parent, location.Name)
				n.LimitToLookup(snapshot, parent, location.Name)
			}
		}
		return err
	})
	return source, target, err
}
