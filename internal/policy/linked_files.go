package policy

import (
	"context"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxUnrecordedCount bounds the record of a checkout, which every peer keeps in memory.
	maxUnrecordedCount = 100_000
	checkoutsPerRepair = 256
	repairRetryDelay   = time.Minute
)

// LinkedFiles are the files of a subtree that can be reached from outside it: hard links, and files that record no directory.
type LinkedFiles struct {
	// nodes have only the parts of their roots that package location reads.
	nodes []tree.Node
	// unrecorded are those whose record is incomplete. A change of one does not show that it is in the subtree.
	unrecorded []id.Identity
}

// ScanFiles reads the root block of every file at or below node.
func ScanFiles(ctx context.Context, source location.Lister, node tree.Node) (files LinkedFiles, err error) {
	isListed := map[id.Identity]bool{}
	err = location.VisitFiles(ctx, source, node, func(file tree.Node) error {
		root := file.Root
		if !root.ParentDirectory.IsZero() || isListed[file.Identity] {
			return nil
		}
		file.Root = &version.Root{Kind: root.Kind, LinkCount: root.LinkCount, Links: root.Links}
		if isListed[file.Identity], files.nodes = true, append(files.nodes, file); location.IsComplete(root) {
			return nil
		}
		if files.unrecorded = append(files.unrecorded, file.Identity); len(files.unrecorded) > maxUnrecordedCount {
			return errkind.TooLarge.Errorf("the directory has more than %d files that an earlier release linked or named, "+
				"which is the limit for one checkout", maxUnrecordedCount)
		}
		return nil
	})
	return files, err
}

// ScanPath is ScanFiles for a canonical path, which need not exist.
func ScanPath(ctx context.Context, snapshot *tree.Snapshot, treePath string) (LinkedFiles, error) {
	node, _, err := resolvePath(ctx, snapshot, nil, treePath)
	if err != nil {
		return LinkedFiles{}, err
	}
	return ScanFiles(ctx, snapshot, node)
}

// CheckFiles fails if table has a checkout of another user that has a name of one of files.
func (e *Enforcer) CheckFiles(ctx context.Context, table *Table, uid uint32, files LinkedFiles) error {
	if len(table.checkouts) == 0 || (scope{node: table.layout.root, checkout: table.layout.root.checkout}).checkSubtree(uid) == nil {
		return nil
	}
	for _, file := range files.nodes {
		if err := table.layout.checkFile(ctx, e.tree, uid, file); err != nil {
			return err
		}
	}
	return nil
}

// listing adds files with an incomplete record to a checkout.
type listing struct {
	checkout *policypb.Checkout
	files    []id.Identity
}

// ListFiles makes checkout protect files under all of their names.
func (e *Edit) ListFiles(checkout *policypb.Checkout, files LinkedFiles) {
	e.applyListing(listing{checkout, files.unrecorded})
}

// applyNestedListing also adds the files to the checkouts above, which may outlast added.checkout.
func (e *Edit) applyNestedListing(table *Table, added listing) {
	e.applyListing(added)
	for ancestor := string(added.checkout.Path); len(ancestor) > 1; {
		if ancestor = path.Dir(ancestor); table.checkouts[ancestor] != nil {
			e.applyListing(listing{table.checkouts[ancestor], added.files})
		}
	}
}

func (e *Edit) applyListing(added listing) {
	if len(added.files) == 0 {
		return
	}
	path, checkout := string(added.checkout.Path), added.checkout
	if edited := e.checkouts[path]; edited != nil {
		checkout = edited
	}
	isListed := map[id.Identity]bool{}
	for file := range slices.Chunk(checkout.UnrecordedFiles, len(id.Identity{})) {
		isListed[id.Identity(file)] = true
	}
	for _, file := range added.files {
		if isListed[file] {
			continue
		}
		if e.checkouts[path] == nil {
			checkout = proto.CloneOf(checkout)
			e.SetCheckout(path, checkout)
		}
		checkout.UnrecordedFiles = append(checkout.UnrecordedFiles, file[:]...)
	}
}

// checkUnrecordedNames fails if another user's checkout lists file, and still has a name of it.
func (l *layout) checkUnrecordedNames(ctx context.Context, source *tree.Tree, uid uint32, file tree.Node) error {
	for _, checkout := range l.unrecordedFiles[file.Identity] {
		if checkout.Uid == uid {
			continue
		}
		snapshot, err := source.Pin(ctx)
		if err != nil {
			return err
		}
		held, _, err := resolvePath(ctx, snapshot, nil, string(checkout.Path))
		var counts map[id.Identity]location.NameCounts
		if err == nil && held.IsDirectory() {
			counts, err = location.CountNames(ctx, snapshot, []tree.Node{file}, held.Identity)
		}
		if err != nil {
			return err
		}
		if held.Identity == file.Identity || counts[file.Identity].Inside > 0 {
			return NewCheckedOutError(checkout)
		}
	}
	return nil
}

// RepairCheckouts lists the files of the checkouts from before format level 3, whose peers omitted those of a directory that
// moved in. It returns the newest table. A checkout that cannot be scanned stops no change of other files.
func (e *Enforcer) RepairCheckouts(ctx context.Context, table *Table) *Table {
	if len(table.checkouts) == 0 || !table.layout.hasIncompleteList || !e.tree.RecordsLinks() {
		return table
	}
	select {
	case e.repairLock <- struct{}{}:
		defer func() { <-e.repairLock }()
	case <-ctx.Done():
		return table
	}
	for ctx.Err() == nil && e.readClock() >= e.nextRepairTime && e.table.Load().layout.hasIncompleteList {
		var scanErr error
		err := e.Update(ctx, func(current *Table, edit *Edit) error {
			scanErr = e.scanIncompleteCheckouts(ctx, current, edit)
			return nil
		})
		if err == nil {
			_, err = e.Refresh(ctx)
		}
		if err != nil || scanErr != nil {
			e.nextRepairTime = e.readClock() + repairRetryDelay
		}
	}
	return e.table.Load()
}

// scanIncompleteCheckouts adds up to checkoutsPerRepair complete lists to edit, and returns the error of one that it skips.
func (e *Enforcer) scanIncompleteCheckouts(ctx context.Context, table *Table, edit *Edit) (scanErr error) {
	snapshot, err := e.tree.Pin(ctx)
	if err != nil {
		return err
	}
	for path, checkout := range table.checkouts {
		if checkout.IsListComplete || len(edit.checkouts) == checkoutsPerRepair {
			continue
		}
		files, err := ScanPath(ctx, snapshot, path)
		if err != nil && errkind.Of(err) != errkind.TooLarge {
			scanErr = err
			continue
		}
		checkout = proto.CloneOf(checkout)
		checkout.IsListComplete = true
		edit.SetCheckout(path, checkout)
		edit.ListFiles(checkout, files)
	}
	return scanErr
}
