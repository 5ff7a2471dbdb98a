package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	rootCacheSegments = 8
	// maxBatchDataBytes bounds what an interrupted restore repeats, apart from single files.
	maxBatchDataBytes = 256 << 20
)

type restoredFile struct {
	pendingFile
	identity []byte // of the restored directory
}

// fileBatch restores consecutive files, in as few commits as their sizes allow.
type fileBatch struct {
	*restoreWalk
	roots     *repository.Reader
	transfers taskGroup
	// predecessorDone, unless it is nil, is closed when this batch may commit.
	predecessorDone chan struct{}

	// The rest describes the next commit.
	uploadHandle         uint64
	entries              map[*backuppb.Entry]*backuppb.RestoredEntry
	order                []*backuppb.RestoredEntry
	rootBytes, dataBytes int64
	chunk                dataChunk
	// failures has the files of which a transfer could not read a block.
	failures sync.Map
}

func (b *fileBatch) restoreAll(ctx context.Context, files []restoredFile) (err error) {
	defer func() {
		err = b.transfers.waitForTasks(err)
		b.peer.CloseHandle(ctx, b.uploadHandle)
	}()
	for files := range slices.Chunk(files, backuppb.MaxRootsPerRequest) {
		current := backuppb.ByteStrings{Values: make([][]byte, len(files))}
		var request backuppb.ByteStrings
		for _, file := range files {
			request.Values = append(request.Values, b.mapIdentity(file.entry.Identity))
		}
		if !b.isFirstTree {
			current.Values = nil
			err = b.peer.Call(ctx, backuppb.ReadRootsMethod, &request, &current)
		}
		for index := 0; err == nil && index < len(files); index++ {
			entry := &backuppb.RestoredEntry{Directory: files[index].identity, Name: files[index].entry.Name, Identity: request.Values[index]}
			if err = b.addFile(ctx, files[index].pendingFile, entry, current.Values[index]); repository.IsDamage(err) && ctx.Err() == nil {
				b.failures.Store(files[index].pendingFile, err)
				err = nil
			}
			if err == nil && (b.rootBytes >= maxBatchRootBytes || b.dataBytes >= maxBatchDataBytes) {
				err = b.commitFiles(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
	return b.commitFiles(ctx)
}

// addFile starts to transfer the blocks that the file's restored version, whose root may be empty, lacks.
func (b *fileBatch) addFile(ctx context.Context, file pendingFile, entry *backuppb.RestoredEntry, currentRoot []byte) (err error) {
	if b.entries == nil {
		b.entries = map[*backuppb.Entry]*backuppb.RestoredEntry{}
	}
	b.entries[file.entry], b.order = entry, append(b.order, entry)
	block, err := b.roots.ReadBlock(ctx, toHash(file.entry.Version))
	if err != nil {
		return err
	}
	root, err := version.DecodeRoot(block)
	if err != nil {
		return err
	}
	entry.Root, b.rootBytes = slices.Clone(block), b.rootBytes+int64(len(block))
	if _, isInline := root.Content.GetInline(); isInline {
		return nil
	}
	isPresent := map[id.Hash]bool{}
	if current, err := version.DecodeRoot(currentRoot); len(currentRoot) > 0 && err == nil {
		if entry.BaseContentSequence = current.ContentSequence; current.Content.Equal(root.Content) {
			return nil
		}
		_ = visitContentBlocks(ctx, b.versions, current.Content, func(hash id.Hash) error { // What a failed walk omits is transferred again.
			isPresent[hash] = true
			return nil
		})
	}
	return visitContentBlocks(ctx, b.versions, root.Content, func(hash id.Hash) error {
		if isPresent[hash] || !b.chunk.addBlock(hash, file, root.Content) {
			return nil
		}
		return b.startTransfer(ctx)
	})
}

func (b *fileBatch) startTransfer(ctx context.Context) error {
	chunk := b.chunk
	if b.chunk, b.dataBytes = (dataChunk{}), b.dataBytes+chunk.byteCount; len(chunk.hashes) == 0 {
		return nil
	}
	if b.uploadHandle == 0 {
		var opened backuppb.BlockUpload
		if err := b.peer.Call(ctx, backuppb.OpenUploadMethod, &localapipb.Empty{}, &opened); err != nil {
			return err
		}
		b.uploadHandle = opened.Handle
	}
	request := &backuppb.BlockUpload{Handle: b.uploadHandle}
	return b.transfers.startTask(func() error {
		for index, hash := range chunk.hashes {
			if block, err := b.data.ReadBlock(ctx, hash); repository.IsDamage(err) {
				b.failures.Store(chunk.files[index], err)
			} else if err != nil {
				return err
			} else {
				request.Blocks = append(request.Blocks, block)
				b.OnProgress.report(0, int64(len(block)))
			}
		}
		return b.peer.Call(ctx, backuppb.PutBlocksMethod, request, &localapipb.Empty{})
	})
}

// commitFiles removes the name of a damaged file, which may have the content of an earlier snapshot.
func (b *fileBatch) commitFiles(ctx context.Context) error {
	if err := b.transfers.waitForTasks(b.startTransfer(ctx)); err != nil {
		return err
	}
	for key, cause := range b.failures.Range {
		file := key.(pendingFile)
		b.entries[file.entry].Root = nil
		b.damage.addFile(b.label, file.getPath(), cause.(error))
		b.skippedFileCount.Add(1)
	}
	if b.predecessorDone != nil {
		<-b.predecessorDone
	}
	if err := b.commitEntries(ctx, b.order, b.uploadHandle); err != nil {
		return err
	}
	b.OnProgress.report(int64(len(b.order)), b.rootBytes)
	b.peer.CloseHandle(ctx, b.uploadHandle)
	b.failures.Clear()
	b.uploadHandle, b.entries, b.order, b.rootBytes, b.dataBytes = 0, nil, nil, 0, 0
	return nil
}
