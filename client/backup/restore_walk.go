package backup

import (
	"bytes"
	"context"
	"path"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const (
	// A batch ends with a directory once it has minBatchEntries, and within one at maxBatchEntries.
	minBatchEntries = 1024
	maxBatchEntries = 4096
	// maxBatchRootBytes bounds one request.
	maxBatchRootBytes = 8 << 20
)

// restoreWalk makes the restored directory equal to one tree. The first pass places the directories and displaces the names that the
// tree lacks. The second then restores the files in parallel, because batches of different directories do not conflict.
type restoreWalk struct {
	*restorer
	label                treeLabel
	isFirstTree          bool
	fileTasks, dataTasks taskGroup

	directoryEntries []*backuppb.RestoredEntry
	directoryBytes   int
	files            []restoredFile
	// lastBatchDone is closed when the last started batch of files has ended, whose last directory is lastDirectory.
	lastBatchDone chan struct{}
	lastDirectory []byte
}

// directoryPair is a directory of the tree, and what is known of the restored one.
type directoryPair struct {
	path  string
	entry *backuppb.Entry
	// previous is nil unless the restored directory had those entries.
	previous *backuppb.Entry
	identity []byte // the restored one
}

// restoreChain restores everything below the last entry of chain, and of the others only their attributes.
func (r *restorer) restoreChain(ctx context.Context, chain []*backuppb.Entry, snapshotName string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := &restoreWalk{restorer: r, label: treeLabel{r.manifest.Id, snapshotName}, isFirstTree: !r.hasEntries,
		fileTasks: newTaskGroup(ctx, cancel, concurrentFileBatches), dataTasks: newTaskGroup(ctx, cancel, repository.Concurrency)}
	top, damagedCount := chain[r.depth], r.damage.countFiles()
	if r.hasEntries = true; !hasSameIdentity(r.previous, top) {
		r.previous = nil
	}
	pair := directoryPair{path: getTreePath(chain[:r.depth+1]), entry: top, identity: r.session.Directory}
	if len(chain) == r.depth+1 {
		pair.previous, r.previous = r.previous, top
	}
	err := w.fileTasks.waitForTasks(w.restoreBelow(ctx, pair, chain[r.depth+1:]))
	if r.damage.countFiles() > damagedCount {
		r.previous = nil
	}
	return err
}

// restoreBelow restores only the entries of chain, which leads down from pair, unless that is empty.
func (w *restoreWalk) restoreBelow(ctx context.Context, pair directoryPair, chain []*backuppb.Entry) error {
	for _, entry := range chain {
		if !entry.IsDirectory {
			w.files = append(w.files, restoredFile{pendingFile{pair.path, entry}, pair.identity})
			break
		}
		if err := w.placeDirectory(ctx, pair, entry); err != nil {
			return err
		}
		pair = w.enterDirectory(pair, entry, nil)
	}
	isDirectory := len(w.files) == 0
	if isDirectory {
		if err := w.restoreDirectories(ctx, pair); err != nil {
			return err
		}
	}
	if err := w.commitDirectories(ctx); err != nil {
		return err
	}
	if isDirectory {
		if err := w.restoreFiles(ctx, pair); err != nil {
			return err
		}
	}
	return w.startFileBatch(ctx)
}

func (w *restoreWalk) enterDirectory(parent directoryPair, entry, previous *backuppb.Entry) directoryPair {
	if !hasSameIdentity(previous, entry) {
		previous = nil
	}
	return directoryPair{path: path.Join(parent.path, string(entry.Name)), entry: entry, previous: previous, identity: w.mapIdentity(entry.Identity)}
}

// visitEntries calls visit for each readable entry. isUnchanged states that it is in place, with everything below it.
func (w *restoreWalk) visitEntries(ctx context.Context, pair directoryPair, visit func(entry, previous *backuppb.Entry, isUnchanged bool) error) error {
	entries, previousEntries := newEntryCursor(w.listings, pair.entry), newEntryCursor(w.listings, pair.previous)
	for {
		entry, err := entries.readEntry(ctx)
		switch {
		case repository.IsDamage(err):
			w.damage.addFile(w.label, pair.path, err)
			continue
		case entry == nil:
			return err
		case entry.IsDirectory && len(entry.Attributes) == 0:
			w.damage.addFile(w.label, joinPath(pair.path, entry.Name), errNotStored)
			continue
		}
		previous, err := previousEntries.seekEntry(ctx, entry.Name)
		if err == nil {
			err = visit(entry, previous, hasSameVersion(previous, entry) && bytes.Equal(previous.Listing, entry.Listing))
		}
		if err != nil {
			return err
		}
	}
}

// restoreDirectories is the first pass.
func (w *restoreWalk) restoreDirectories(ctx context.Context, pair directoryPair) error {
	current := &currentEntries{peer: w.peer, request: &backuppb.ListRequest{Identity: pair.identity}, isComplete: w.isFirstTree}
	var subdirectories []directoryPair
	err := w.visitEntries(ctx, pair, func(entry, previous *backuppb.Entry, isUnchanged bool) error {
		if err := w.displaceEntries(ctx, pair, current, entry); err != nil || isUnchanged || !entry.IsDirectory {
			return err
		}
		subdirectories = append(subdirectories, w.enterDirectory(pair, entry, previous))
		return w.placeDirectory(ctx, pair, entry)
	})
	if err == nil {
		err = w.displaceEntries(ctx, pair, current, nil)
	}
	for index := 0; err == nil && index < len(subdirectories); index++ {
		err = w.restoreDirectories(ctx, subdirectories[index])
	}
	return err
}

// currentEntries reads a restored directory in name order.
type currentEntries struct {
	peer       backuppb.Connection
	request    *backuppb.ListRequest
	entries    []*backuppb.Entry
	isComplete bool
}

// peekEntry returns nil at the end.
func (c *currentEntries) peekEntry(ctx context.Context) (*backuppb.Entry, error) {
	for len(c.entries) == 0 {
		if c.isComplete {
			return nil, nil
		}
		var page backuppb.ListResponse
		if err := c.peer.Call(ctx, backuppb.ListMethod, c.request, &page); err != nil {
			return nil, err
		}
		c.entries, c.request.After, c.isComplete = page.Entries, page.NextAfter, len(page.NextAfter) == 0
	}
	return c.entries[0], nil
}

// displaceEntries takes the current entries up to the name of expected, or all if that is nil. It leaves what the restore has not created.
func (w *restoreWalk) displaceEntries(ctx context.Context, pair directoryPair, current *currentEntries, expected *backuppb.Entry) error {
	for {
		entry, err := current.peekEntry(ctx)
		if entry == nil || expected != nil && bytes.Compare(entry.Name, expected.Name) > 0 {
			return err
		}
		current.entries = current.entries[1:]
		if expected != nil && bytes.Equal(entry.Name, expected.Name) && bytes.Equal(entry.Identity, w.mapIdentity(expected.Identity)) ||
			!w.session.IsRestored(id.Identity(entry.Identity)) {
			continue
		}
		if err := w.addDirectoryEntry(ctx, &backuppb.RestoredEntry{Directory: pair.identity, Name: entry.Name, Identity: entry.Identity}); err != nil {
			return err
		}
	}
}

func (w *restoreWalk) placeDirectory(ctx context.Context, parent directoryPair, entry *backuppb.Entry) error {
	return w.addDirectoryEntry(ctx, &backuppb.RestoredEntry{Directory: parent.identity, Name: entry.Name, Identity: w.mapIdentity(entry.Identity), Root: entry.Attributes})
}

func (w *restoreWalk) addDirectoryEntry(ctx context.Context, entry *backuppb.RestoredEntry) error {
	w.directoryEntries, w.directoryBytes = append(w.directoryEntries, entry), w.directoryBytes+len(entry.Root)
	if len(w.directoryEntries) < maxBatchEntries && w.directoryBytes < maxBatchRootBytes {
		return nil
	}
	return w.commitDirectories(ctx)
}

func (w *restoreWalk) commitDirectories(ctx context.Context) error {
	entries := w.directoryEntries
	w.directoryEntries, w.directoryBytes = nil, 0
	return w.commitEntries(ctx, entries, 0)
}

func (w *restoreWalk) commitEntries(ctx context.Context, entries []*backuppb.RestoredEntry, uploadHandle uint64) error {
	if len(entries) == 0 {
		return nil
	}
	batch := &backuppb.RestoreBatch{Session: w.session, UploadHandle: uploadHandle, Entries: entries, IsFirstTree: w.isFirstTree}
	return w.peer.Call(ctx, backuppb.CommitBatchMethod, batch, &localapipb.Empty{})
}

// restoreFiles is the second pass.
func (w *restoreWalk) restoreFiles(ctx context.Context, pair directoryPair) error {
	var subdirectories []directoryPair
	err := w.visitEntries(ctx, pair, func(entry, previous *backuppb.Entry, isUnchanged bool) error {
		switch {
		case isUnchanged:
		case entry.IsDirectory:
			subdirectories = append(subdirectories, w.enterDirectory(pair, entry, previous))
		default:
			if w.files = append(w.files, restoredFile{pendingFile{pair.path, entry}, pair.identity}); len(w.files) == maxBatchEntries {
				return w.startFileBatch(ctx)
			}
		}
		return nil
	})
	if err == nil && len(w.files) >= minBatchEntries {
		err = w.startFileBatch(ctx)
	}
	for index := 0; err == nil && index < len(subdirectories); index++ {
		err = w.restoreFiles(ctx, subdirectories[index])
	}
	return err
}

// startFileBatch orders the commits of batches that share a directory.
func (w *restoreWalk) startFileBatch(ctx context.Context) error {
	files, done := w.files, make(chan struct{})
	if w.files = nil; len(files) == 0 {
		return nil
	}
	batch := &fileBatch{restoreWalk: w, roots: w.index.NewReader(rootCacheSegments), transfers: w.dataTasks.newSubgroup()}
	if bytes.Equal(files[0].identity, w.lastDirectory) {
		batch.predecessorDone = w.lastBatchDone
	}
	w.lastBatchDone, w.lastDirectory = done, files[len(files)-1].identity
	return w.fileTasks.startTask(func() error {
		defer close(done)
		return batch.restoreAll(ctx, files)
	})
}
