package backup

import (
	"context"
	"fmt"
	"path"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// prefetchedDirectories is how many siblings of a directory are being listed while the walk is in it.
	prefetchedDirectories = 16
	concurrentFileBatches = 8
	// chunkBytes is the size of one transfer of data blocks.
	chunkBytes = 2 * repository.SegmentBytes
	// listingSegmentBytes is small, because the next backup reads single listings.
	listingSegmentBytes = 256 << 10
)

// storeWalk stores one tree. It visits the entries depth first on one goroutine, so that the files of a segment are neighbors in the
// order of a restore. Listings need only pointers, so the files are read and stored behind it, in parallel.
type storeWalk struct {
	*creator
	index uint64
	label treeLabel
	// changedDirectories is nil if any directory can differ from the base.
	changedDirectories map[id.Identity]bool
	// uploadContext outlasts the walk, as the upload of a pack can.
	uploadContext        context.Context
	fileTasks, dataTasks taskGroup

	files         []pendingFile
	listingBlocks []repository.Block
	listingBytes  int
}

type pendingFile struct {
	directory string
	entry     *backuppb.Entry
}

func (f pendingFile) getPath() string { return joinPath(f.directory, f.entry.Name) }

type pendingPage func() (*backuppb.ListResponse, error)

func (w *storeWalk) storeTop(ctx context.Context, treePath string, top, previous *backuppb.Entry) (err error) {
	w.uploadContext = ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w.fileTasks, w.dataTasks = newTaskGroup(ctx, cancel, concurrentFileBatches), newTaskGroup(ctx, cancel, repository.Concurrency)
	switch {
	case w.reuseEntry(top, previous):
	case top.IsDirectory:
		err = w.storeDirectory(ctx, treePath, top, previous, w.startListing(ctx, top, nil))
	default:
		w.files = append(w.files, pendingFile{path.Dir(treePath), top})
	}
	if err == nil {
		err = w.startFileBatch(ctx)
	}
	if err == nil {
		err = w.writer.PutBlocks(w.uploadContext, w.listingBlocks, true)
	}
	return w.dataTasks.waitForTasks(w.fileTasks.waitForTasks(err))
}

// reuseEntry reports whether nothing at or below entry differs from previous, which may be nil. It then completes entry.
func (w *storeWalk) reuseEntry(entry, previous *backuppb.Entry) bool {
	if !hasSameVersion(previous, entry) || entry.IsDirectory && (w.changedDirectories == nil || w.changedDirectories[id.Identity(entry.Identity)]) {
		return false
	}
	entry.Attributes, entry.Listing, entry.FileCount = previous.Attributes, previous.Listing, previous.FileCount
	w.OnProgress.report(countFiles(entry), 0)
	return true
}

func (w *storeWalk) startListing(ctx context.Context, directory *backuppb.Entry, after []byte) pendingPage {
	request := &backuppb.ListRequest{CommitIndex: w.index, Identity: directory.Identity, Version: directory.Version, After: after}
	return startCall(func() (*backuppb.ListResponse, error) {
		page := &backuppb.ListResponse{}
		return page, w.peer.Call(ctx, backuppb.ListMethod, request, page)
	})
}

// storeDirectory completes directory. previous, which may be nil, has the same path in the base.
func (w *storeWalk) storeDirectory(ctx context.Context, treePath string, directory, previous *backuppb.Entry, nextPage pendingPage) (err error) {
	if len(previous.GetListing()) == 0 {
		previous = nil
	}
	builder, previousEntries := listingBuilder{putBlock: w.putListingBlock}, newEntryCursor(w.listings, previous)
	for nextPage != nil {
		page, err := nextPage()
		if err != nil {
			return fmt.Errorf("list %q: %w", treePath, err)
		}
		if nextPage = nil; len(page.Attributes) > 0 {
			directory.Attributes = append([]byte(nil), page.Attributes...)
		}
		if page.IsLost || len(page.Attributes) == 0 {
			w.damage.addFile(w.label, treePath, version.ErrLost)
			return nil
		} else if len(page.NextAfter) > 0 {
			nextPage = w.startListing(ctx, directory, page.NextAfter)
		}
		if err := w.storeEntries(ctx, treePath, page.Entries, previousEntries); err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if directory.FileCount += countFiles(entry); err == nil {
				err = builder.addEntry(entry)
			}
		}
		if err != nil {
			return err
		}
	}
	directory.Listing, err = builder.finish()
	return err
}

// storeEntries takes the files first, and then the subdirectories.
func (w *storeWalk) storeEntries(ctx context.Context, treePath string, entries []*backuppb.Entry, previousEntries *entryCursor) error {
	type subdirectory struct {
		entry, previous *backuppb.Entry
		firstPage       pendingPage
	}
	var subdirectories []subdirectory
	for _, entry := range entries {
		previous, err := previousEntries.seekEntry(ctx, entry.Name)
		switch {
		case err != nil:
			return fmt.Errorf("read the earlier backup of %q: %w", treePath, err)
		case w.reuseEntry(entry, previous):
		case entry.IsDirectory:
			subdirectories = append(subdirectories, subdirectory{entry: entry, previous: previous})
		default:
			if w.files = append(w.files, pendingFile{treePath, entry}); len(w.files) == backuppb.MaxRootsPerRequest {
				if err := w.startFileBatch(ctx); err != nil {
					return err
				}
			}
		}
	}
	for index, startedCount := 0, 0; index < len(subdirectories); index++ {
		for ; startedCount < min(index+prefetchedDirectories, len(subdirectories)); startedCount++ {
			subdirectories[startedCount].firstPage = w.startListing(ctx, subdirectories[startedCount].entry, nil)
		}
		next := subdirectories[index]
		subdirectories[index] = subdirectory{}
		if err := w.storeDirectory(ctx, joinPath(treePath, next.entry.Name), next.entry, next.previous, next.firstPage); err != nil {
			return err
		}
	}
	return nil
}

func (w *storeWalk) putListingBlock(block repository.Block) error {
	if isNew, err := w.writer.Claim(block.Hash); !isNew {
		return err
	}
	if w.listingBlocks, w.listingBytes = append(w.listingBlocks, block), w.listingBytes+len(block.Data); w.listingBytes < listingSegmentBytes {
		return nil
	}
	blocks := w.listingBlocks
	w.listingBlocks, w.listingBytes = nil, 0
	return w.dataTasks.startTask(func() error { return w.writer.PutBlocks(w.uploadContext, blocks, true) })
}

func (w *storeWalk) startFileBatch(ctx context.Context) error {
	files := w.files
	if w.files = nil; len(files) == 0 {
		return nil
	}
	return w.fileTasks.startTask(func() error { return w.storeFiles(ctx, files) })
}

// dataChunk is the data blocks of one transfer, with the file of each.
type dataChunk struct {
	hashes []id.Hash
	files  []pendingFile
	// byteCount is an upper bound.
	byteCount int64
}

// addBlock reports whether the chunk is now full.
func (c *dataChunk) addBlock(hash id.Hash, file pendingFile, content version.Content) bool {
	c.hashes, c.files, c.byteCount = append(c.hashes, hash), append(c.files, file), c.byteCount+min(content.Size, version.BlockSize)
	return c.byteCount >= chunkBytes || len(c.hashes) == backuppb.MaxRootsPerRequest/8
}

// storeFiles also walks a file whose root is stored, because an interrupted backup may not have stored its other blocks.
func (w *storeWalk) storeFiles(ctx context.Context, files []pendingFile) error {
	hashes := make([]id.Hash, len(files))
	for index, file := range files {
		hashes[index] = toHash(file.entry.Version)
	}
	roots, err := w.fetchBlocks(ctx, hashes)
	if err != nil {
		return fmt.Errorf("read the files from %q on: %w", files[0].getPath(), err)
	}
	var newRoots []repository.Block
	var chunk dataChunk
	for index, file := range files {
		if roots[index] == nil {
			w.damage.addFile(w.label, file.getPath(), version.ErrLost)
			continue
		}
		if isNew, err := w.writer.Claim(hashes[index]); err != nil {
			return err
		} else if isNew {
			newRoots = append(newRoots, repository.Block{Hash: hashes[index], Data: roots[index]})
		}
		if err := w.storeContent(ctx, file, roots[index], &chunk); retention.IsUnreadable(err) {
			w.damage.addFile(w.label, file.getPath(), err)
		} else if err != nil {
			return err
		}
	}
	if err := w.startChunk(ctx, &chunk); err != nil {
		return err
	}
	w.OnProgress.report(int64(len(files)), countBytes(newRoots))
	return w.writer.PutBlocks(w.uploadContext, newRoots, true)
}

func countBytes(blocks []repository.Block) (byteCount int64) {
	for _, block := range blocks {
		byteCount += int64(len(block.Data))
	}
	return byteCount
}

func (w *storeWalk) storeContent(ctx context.Context, file pendingFile, rootBlock []byte, chunk *dataChunk) error {
	root, err := version.DecodeRoot(rootBlock)
	if err != nil {
		return fmt.Errorf("%q: %w", file.getPath(), err)
	}
	return visitContentBlocks(ctx, w.versions, root.Content, func(hash id.Hash) error {
		if isNew, err := w.writer.Claim(hash); !isNew || !chunk.addBlock(hash, file, root.Content) {
			return err
		}
		return w.startChunk(ctx, chunk)
	})
}

// startChunk empties pending.
func (w *storeWalk) startChunk(ctx context.Context, pending *dataChunk) error {
	chunk := *pending
	if *pending = (dataChunk{}); len(chunk.hashes) == 0 {
		return nil
	}
	return w.dataTasks.startTask(func() error {
		contents, err := w.fetchBlocks(ctx, chunk.hashes)
		if err != nil {
			return fmt.Errorf("read the files from %q on: %w", chunk.files[0].getPath(), err)
		}
		var blocks []repository.Block
		for index, data := range contents {
			if data != nil {
				blocks = append(blocks, repository.Block{Hash: chunk.hashes[index], Data: data})
			} else {
				w.damage.addFile(w.label, chunk.files[index].getPath(), version.ErrLost)
			}
		}
		w.OnProgress.report(0, countBytes(blocks))
		return w.writer.PutBlocks(w.uploadContext, blocks, false)
	})
}
