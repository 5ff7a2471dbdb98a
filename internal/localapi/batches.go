package localapi

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxBatchInlineBytes bounds the content of small files, which stays in memory until the commit.
	maxBatchInlineBytes = 512 << 20
	// maxBatchEditors bounds the files of a batch that are partly written.
	maxBatchEditors = 32
)

func init() {
	addMethod(localapipb.OpenBatchMethod, (*Server).handleOpenBatch)
	addMethod(localapipb.OpenExtendedBatchMethod, (*Server).handleOpenBatch)
	addMethod(localapipb.WriteBatchMethod, (*Server).handleWriteBatch)
	addMethod(localapipb.CommitBatchMethod, (*Server).handleCommitBatch)
}

// stagedBatch is a batch of a publish or import whose content is arriving.
type stagedBatch struct {
	// mu is shared by the writes, and excludes them during the commit. It is held across network calls.
	mu sync.RWMutex
	bulk.Batch
	files         map[uint32]*stagedFile // by entry index; nil after a commit
	editorCount   atomic.Int32
	releaseBudget func()
	// compareIndex is the tree that the entries were compared with, and outdatedDirectories is from that bulk.Comparison.
	compareIndex        id.CommitIndex
	outdatedDirectories map[int]bool
	sources             batchSources
}

type stagedFile struct {
	mu                sync.Mutex
	size              int64
	receivedByteCount int64
	putter            *filePutter
	editor            *version.FileEditor
	isClosed          bool // also after a failure, so that content with a missing part is never saved
	isComplete        bool
	failure           error // answers the chunks that were in flight
	// assumedContent, if not nil, stands for the content that a dry run does not receive.
	assumedContent *version.Content
}

// planDryRun reports whether a dry run needs no data of the file, which then has only holes. It compares hashes, which differ for
// equal bytes if the replaced file has patches. Such a file counts as equal if its modification time is.
func (f *stagedFile) planDryRun(hasSameTime bool) (isUncompared bool) {
	replaced := f.putter.replaced
	if replaced.Size == f.size && replaced.IsCanonical() {
		return false
	}
	if f.receivedByteCount = f.size; replaced.Size == f.size && hasSameTime {
		f.assumedContent = &replaced
	}
	return true
}

func (b *stagedBatch) release() {
	b.Upload.Close()
	b.releaseBudget()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closeFiles()
}

// closeFiles releases the buffers of the partly written files. The caller holds mu.
func (b *stagedBatch) closeFiles() {
	for _, file := range b.files {
		if file.editor != nil {
			file.editor.Close()
		}
	}
	b.files = nil
}

func (s *Server) handleOpenBatch(ctx context.Context, caller *rpc.Caller, request *localapipb.OpenBatchRequest) (*localapipb.OpenBatchResponse, error) {
	if err := checkWritablePath(request.Path); err != nil {
		return nil, err
	}
	if len(request.Entries) > localapipb.MaxBatchEntries {
		return nil, errkind.TooLarge.Errorf("the batch has %d entries; the limit is %d", len(request.Entries), localapipb.MaxBatchEntries)
	}
	// The trailing slash follows a symlink to a directory.
	batch := &stagedBatch{files: map[uint32]*stagedFile{}, Batch: bulk.Batch{Namespace: s.Namespace, Credentials: s.getCredentials(ctx, caller),
		Path: strings.TrimRight(string(request.Path), "/") + "/", Entries: make([]bulk.Entry, len(request.Entries)), SkipsRefusals: !request.IsAtomic}}
	batch.IsDryRun = request.IsDryRun
	keepsACLs, err := s.admitACLs(ctx, request.Entries)
	if err != nil {
		return nil, err
	}
	for index, entry := range request.Entries {
		batch.Entries[index] = decodeTransferEntry(entry)
	}
	const defaultUmask = 0o022
	batch.ParentMode, batch.sources = 0o777&^*cmp.Or(request.Umask, new(uint32(defaultUmask))), s.loadBatchSources(batch.Credentials.UID, request)
	if !request.IsAtomic {
		batch.sources.planPermissionMerges(&batch.Batch, request.Overwrites)
	}
	policy := bulk.Policy{Overwrites: request.Overwrites, FindOrigin: batch.sources.newOriginFinder()}
	if len(request.BaseWhen) > 0 {
		if policy.BaseIndex, err = s.ResolveWhen(ctx, string(request.BaseWhen)); err != nil {
			return nil, err
		}
	}
	if batch.compareIndex, err = s.resolveWhenOrNow(ctx, nil); err != nil {
		return nil, err
	}
	if err := s.checkMessage(request.Message); err != nil { // after a call to the ring, which tells whether it has a feed
		return nil, err
	}
	batch.Message = string(request.Message)
	comparison, err := batch.Compare(ctx, s.Namespace.Tree.AtCurrent(batch.compareIndex), policy)
	if err != nil {
		return nil, err
	}
	response, inlineBytes := &localapipb.OpenBatchResponse{Result: encodeBatchResult(comparison.Result), KeepsAcls: keepsACLs}, int64(0)
	batch.outdatedDirectories = comparison.OutdatedDirectories
	for index := range comparison.OutdatedDirectories {
		response.OutdatedDirectories = append(response.OutdatedDirectories, uint32(index))
	}
	newByteCounts := map[id.Identity]*atomic.Int64{}
	for index, entry := range batch.Entries {
		if entry.HasOtherNames() {
			response.UncoveredDirectories = append(response.UncoveredDirectories, uint32(index))
		}
		if entry.Action == bulk.Put && entry.Template.Kind == version.KindFile && entry.LinkPath == "" {
			directory, existing := comparison.Directories[index], comparison.Existing[index]
			newByteCounts[directory] = cmp.Or(newByteCounts[directory], new(atomic.Int64))
			putter := &filePutter{batch: &batch.Batch, directory: directory, newByteCount: newByteCounts[directory]}
			if existing.Exists() && batch.Credentials.CheckAccess(existing.Root, namespace.AccessRead) == nil {
				isResumed := !request.IsAtomic && existing.Root.Content.Size == entry.Size && existing.Root.ModifyTime.Equal(entry.Template.ModifyTime)
				putter.replaced, putter.skipsReplacedBlocks = existing.Root.Content, isResumed || entry.ExpectsSameContent()
			}
			file := &stagedFile{size: entry.Size, putter: putter}
			if batch.files[uint32(index)] = file; batch.IsDryRun && file.planDryRun(existing.Exists() && existing.Root.ModifyTime.Equal(entry.Template.ModifyTime)) {
				response.UncomparedIndexes = append(response.UncomparedIndexes, uint32(index))
			}
			response.NeededIndexes = append(response.NeededIndexes, uint32(index))
			if entry.Size <= version.MaxInlineSize {
				inlineBytes += max(entry.Size, 0)
			}
		}
	}
	if inlineBytes > maxBatchInlineBytes {
		return nil, errkind.TooLarge.Errorf("the files of at most %d bytes have %d bytes in all; the limit of one transaction is %d",
			version.MaxInlineSize, inlineBytes, maxBatchInlineBytes)
	}
	stagedBytes := inlineBytes + int64(request.SizeVT()+len(request.Entries)*stagedEntryBytes)
	if batch.releaseBudget, err = s.batchBudget.reserve(caller.UID, stagedBytes); err != nil {
		return nil, err
	}
	if len(batch.files) > 0 {
		s.Namespace.Policy.PrepareWrites(ctx)
	}
	batch.Upload = s.Namespace.Tree.NewUpload()
	response.Handle, err = s.handles.add(caller, batch)
	return response, err
}

func (s *Server) handleWriteBatch(ctx context.Context, caller *rpc.Caller, request *localapipb.WriteBatchRequest) (*localapipb.Empty, error) {
	batch, err := getResource[*stagedBatch](&s.handles, caller, request.Handle)
	if err != nil {
		return nil, err
	}
	s.recordActivity(activity.Write, []byte(batch.Path), int64(request.SizeVT()))
	batch.mu.RLock()
	defer batch.mu.RUnlock()
	for _, chunk := range request.Chunks {
		if err := batch.writeChunk(ctx, chunk); err != nil {
			return nil, err
		}
	}
	return &localapipb.Empty{}, nil
}

func (b *stagedBatch) writeChunk(ctx context.Context, chunk *localapipb.FileChunk) (err error) {
	file := b.files[chunk.EntryIndex]
	if file == nil {
		return errkind.Invalid.Errorf("entry %d of the batch takes no content", chunk.EntryIndex)
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.isClosed {
		return cmp.Or(file.failure, errkind.Invalid.Errorf("entry %d of the batch is closed", chunk.EntryIndex))
	}
	defer func() {
		if file.isClosed = err != nil || chunk.IsLast || chunk.IsAbandoned; file.isClosed {
			file.editor.Close()
			file.editor, file.putter, file.failure, file.isComplete = nil, nil, err, err == nil && !chunk.IsAbandoned
			b.editorCount.Add(-1)
		}
	}()
	if file.editor == nil {
		file.editor = b.Namespace.Tree.Versions.NewFileEditor(version.Content{}, file.putter)
		if b.editorCount.Add(1) > maxBatchEditors {
			return errkind.Overloaded.Errorf("the batch has %d partly written files, which is the limit", maxBatchEditors)
		}
		if err := file.putter.loadReplacedBlocks(ctx); err != nil {
			return err
		}
	}
	file.receivedByteCount += int64(len(chunk.Data))
	if err := file.editor.WriteAt(ctx, chunk.Data, chunk.Offset); err != nil || !chunk.IsLast {
		return err
	}
	if file.assumedContent != nil {
		b.Entries[chunk.EntryIndex].Template.Content = *file.assumedContent
		return nil
	}
	if err := file.editor.Truncate(ctx, file.size); err != nil {
		return err
	}
	b.Entries[chunk.EntryIndex].Template.Content, err = file.editor.Flush(ctx)
	return err
}

func (s *Server) handleCommitBatch(ctx context.Context, caller *rpc.Caller, request *localapipb.CommitBatchRequest) (*localapipb.BatchResult, error) {
	batch, err := getResource[*stagedBatch](&s.handles, caller, request.Handle)
	if err != nil {
		return nil, err
	}
	batch.mu.Lock()
	defer batch.mu.Unlock()
	if batch.files == nil {
		return nil, errkind.Invalid.Errorf("a commit of the batch has been attempted already")
	}
	for index, file := range batch.files {
		if !file.isComplete && !batch.SkipsRefusals {
			return nil, errkind.Invalid.Errorf("the content of entry %d of an atomic batch is incomplete", index)
		} else if !file.isComplete {
			batch.Entries[index].Action = bulk.Skip
		}
	}
	files := batch.files
	batch.closeFiles()
	s.recordActivity(activity.Change, []byte(batch.Path), 0)
	for _, field := range request.OpenDirectories {
		directory, err := id.IdentityFromBytes(field)
		if err != nil {
			return nil, err
		}
		batch.OpenDirectories = append(batch.OpenDirectories, directory)
	}
	result, err := batch.Commit(ctx)
	if err == nil && result.Index == 0 { // No commit has waited for the blocks that repair an unchanged file.
		err = batch.Upload.Wait(ctx)
	}
	if err != nil {
		return nil, err
	}
	message := encodeBatchResult(result)
	message.ClusterId = s.ClusterID
	for _, index := range result.WrittenIndexes {
		message.WrittenIndexes = append(message.WrittenIndexes, uint32(index))
		if file := files[uint32(index)]; file != nil {
			message.WrittenByteCount += file.receivedByteCount
		}
	}
	if batch.IsDryRun {
		message.OpenDirectories = nil
		return message, nil
	}
	if !batch.SkipsRefusals {
		message.Bases = map[uint32]*localapipb.FetchBase{}
		for index, directory := range result.CoveredDirectories {
			base := localapipb.NewFetchBase(directory, batch.sources[index].destinationPath, batch.compareIndex)
			base.IsSaved, message.Bases[uint32(index)] = true, base
		}
	}
	if err := s.recordBatch(batch, result, message); err != nil {
		s.Logger.Warn("recording the source of a transfer failed; repeating it will need --base", "error", err)
	}
	return message, nil
}
