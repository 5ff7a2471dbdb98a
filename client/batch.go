package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

const (
	// maxFilesPerRequest spreads even tiny files over pipelineDepth readers.
	maxFilesPerRequest = 128
	// filePipelineDepth is the number of chunks of one large file in flight.
	filePipelineDepth = 4
)

// batchSender sends the batches of one publish or import.
type batchSender struct {
	client               *Client
	localDirectory, path string
	isAtomic             bool
	baseWhen, message    string
	recorder             *transferRecorder
	// openDirectories is from the result of the last commit.
	openDirectories [][]byte
	// missingNames are those to delete, unless isSourceIncomplete.
	missingNames       []*localapipb.MissingNames
	isSourceIncomplete atomic.Bool
}

// openBatch is a batch that the peer holds until it is committed or closed.
type openBatch struct {
	*batchSender
	*handle
	entries  []transfer.Entry
	response *localapipb.OpenBatchResponse
}

// resolveBase fixes the commit index of a WHEN such as "now" before the scan, and for all batches.
func (s *batchSender) resolveBase(ctx context.Context) error {
	if s.baseWhen == "" {
		return nil
	}
	stream, err := s.client.openStream(ctx, localapipb.OpenLogMethod, &localapipb.StreamRequest{Target: newTarget("/", []ReadOption{At(s.baseWhen)})})
	if err != nil {
		return err
	}
	stream.close(ctx)
	s.baseWhen = fmt.Sprint("@", max(stream.message.TargetIndex, 1))
	return nil
}

// readUmask returns nil if the kernel does not report it. umask(2) would change it for other goroutines.
func readUmask() *uint32 {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(status), "\nUmask:")
	var umask uint32
	if _, err := fmt.Sscanf(rest, "%o", &umask); err != nil {
		return nil
	}
	return &umask
}

func (s *batchSender) scanDirectory(limits transfer.Limits, onBatch func([]transfer.Entry) error) error {
	if err := checkLocalDirectory(s.localDirectory); err != nil {
		return err
	}
	return (&transfer.Scanner{Directory: s.localDirectory, Limits: limits, OnBatch: onBatch, OnProblem: s.reportProblem}).Run()
}

// reportProblem records that a local entry cannot be read, and returns the error if that ends the transfer.
func (s *batchSender) reportProblem(relativePath string, err error) error {
	if s.isAtomic {
		return addPath(err, s.localDirectory+"/"+relativePath)
	}
	s.isSourceIncomplete.Store(true)
	s.recorder.addSkip(relativePath, err)
	return nil
}

// sendBatch sends entries, and then the content of those that the peer needs. It starts again if the peer restarts.
func (s *batchSender) sendBatch(ctx context.Context, entries []transfer.Entry) (*openBatch, error) {
	request := &localapipb.OpenBatchRequest{Path: []byte(s.path), IsAtomic: s.isAtomic, Overwrites: s.recorder.options.Overwrite, BaseWhen: []byte(s.baseWhen),
		Umask: readUmask(), Message: []byte(s.message)}
	method := localapipb.OpenBatchMethod
	if request.IsDryRun = s.recorder.options.DryRun; request.IsDryRun || s.recorder.options.Delete || s.message != "" {
		method = localapipb.OpenExtendedBatchMethod
	}
	for _, entry := range entries {
		request.Entries = append(request.Entries, entry.TransferEntry)
	}
	for reopenCount := 0; ; reopenCount++ {
		var response localapipb.OpenBatchResponse
		opened, err := s.client.openHandle(ctx, method, request, &response)
		if err != nil {
			return nil, err
		}
		batch := &openBatch{s, opened, entries, &response}
		batch.recordResult(response.Result)
		if err = batch.sendFiles(ctx, response.NeededIndexes); err == nil {
			return batch, nil
		}
		if batch.close(ctx); !isHandleLost(err) || reopenCount == maxReopenCount {
			return nil, err
		}
	}
}

// checkSource fails if the local tree has changed since its scan began.
func (b *openBatch) checkSource() error {
	for _, entry := range b.entries {
		if err := transfer.CheckUnchanged(b.localDirectory, entry); err != nil {
			return addPath(err, b.localDirectory+"/"+entry.Path)
		}
	}
	return nil
}

// commit sends the batch again if a restart of the peer has dropped it.
func (b *openBatch) commit(ctx context.Context) error {
	for reopenCount := 0; ; reopenCount++ {
		err := b.commitOnce(ctx)
		if !isHandleLost(err) || reopenCount == maxReopenCount {
			return err
		}
		if b, err = b.sendBatch(ctx, b.entries); err != nil {
			return err
		}
	}
}

func (b *openBatch) commitOnce(ctx context.Context) error {
	defer b.close(ctx)
	if b.isAtomic {
		if err := b.checkSource(); err != nil {
			return err
		}
	}
	var result localapipb.BatchResult
	request := &localapipb.CommitBatchRequest{Handle: b.number, OpenDirectories: b.openDirectories}
	if err := b.call(ctx, localapipb.CommitBatchMethod, request, &result, false); err != nil {
		return err
	}
	b.recordResult(&result)
	b.openDirectories = result.OpenDirectories
	modes := map[string]map[string]uint32{} // by directory and name
	for _, entry := range b.entries {
		if directory := path.Dir(entry.Path); entry.Mode&syscall.S_IFMT != syscall.S_IFDIR {
			if modes[directory] == nil {
				modes[directory] = map[string]uint32{}
			}
			modes[directory][string(entry.Name)] = (entry.Mode | entry.AclDeniedMode) &^ syscall.S_IFMT
		}
		if entry.HasDroppedXattrs || entry.HasACLs() && !b.response.KeepsAcls {
			b.recorder.addResult(TransferResult{DroppedXattrCount: 1})
		}
	}
	for index, entry := range b.entries {
		saved := transfer.SavedDirectory{Result: &result, EntryIndex: uint32(index), Modes: modes[path.Clean(entry.Path)], IsPublished: b.isAtomic}
		if saved.Modes != nil && (result.CommitIndex != 0 || result.Bases[uint32(index)] != nil) {
			saved.HasOutdatedAttributes = slices.Contains(b.response.OutdatedDirectories, uint32(index))
			// Without the record, a later publish of changed files through another peer is refused.
			_ = transfer.RecordOwnCommit(b.localDirectory+"/"+entry.Path, saved)
		}
	}
	return nil
}

func (b *openBatch) recordResult(result *localapipb.BatchResult) {
	for _, refusal := range result.Refusals {
		b.recorder.addSkip(b.entries[refusal.EntryIndex].Path, errkind.Kind(refusal.ErrorKind).Errorf("%s", refusal.Message))
	}
	for _, index := range result.WrittenIndexes {
		b.recorder.addWrittenPath(b.entries[index].Path)
	}
	b.recorder.addResult(TransferResult{CommitIndex: CommitIndex(result.CommitIndex), WrittenCount: result.WrittenCount, UnchangedCount: result.UnchangedCount,
		ByteCount: result.WrittenByteCount})
}

// getSentSize is zero for a file that a dry run only opens.
func (b *openBatch) getSentSize(index uint32) int64 {
	if _, isUncompared := slices.BinarySearch(b.response.UncomparedIndexes, index); isUncompared {
		return 0
	}
	return b.entries[index].Size
}

func (b *openBatch) sendFiles(ctx context.Context, indexes []uint32) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	for len(indexes) > 0 && groupCtx.Err() == nil {
		fileCount, freeBytes := 0, int64(chunkSize)
		for ; fileCount < min(len(indexes), maxFilesPerRequest) && b.getSentSize(indexes[fileCount]) <= freeBytes; fileCount++ {
			freeBytes -= b.getSentSize(indexes[fileCount])
		}
		selected := indexes[:max(fileCount, 1)]
		if indexes = indexes[len(selected):]; fileCount == 0 {
			group.Go(func() error { return b.sendLargeFile(groupCtx, selected[0]) })
		} else {
			group.Go(func() error { return b.sendSmallFiles(groupCtx, selected) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (b *openBatch) sendChunks(ctx context.Context, byteCount int, chunks ...*localapipb.FileChunk) error {
	err := b.call(ctx, localapipb.WriteBatchMethod, &localapipb.WriteBatchRequest{Handle: b.number, Chunks: chunks}, &localapipb.Empty{}, true)
	if err == nil {
		b.recorder.addTransferredBytes(byteCount)
	}
	return err
}

// sendSmallFiles sends files that fit in one request together.
func (b *openBatch) sendSmallFiles(ctx context.Context, indexes []uint32) error {
	buffer, byteCount := chunkPool.Get().(*[chunkSize]byte), 0
	defer chunkPool.Put(buffer)
	var chunks []*localapipb.FileChunk
	for _, index := range indexes {
		entry := b.entries[index]
		data := buffer[byteCount:][:b.getSentSize(index)]
		file, err := transfer.OpenSource(b.localDirectory, entry)
		if err == nil {
			err = cmp.Or(file.ReadFull(data, 0), file.Close())
		}
		if err == nil {
			chunks, byteCount = append(chunks, &localapipb.FileChunk{EntryIndex: index, Data: data, IsLast: true}), byteCount+len(data)
		} else if err := b.reportProblem(entry.Path, err); err != nil {
			return err
		}
	}
	return b.sendChunks(ctx, byteCount, chunks...)
}

func (b *openBatch) sendLargeFile(ctx context.Context, index uint32) error {
	entry := b.entries[index]
	file, readErr := transfer.OpenSource(b.localDirectory, entry)
	if readErr != nil {
		return b.reportProblem(entry.Path, readErr)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(filePipelineDepth)
	for offset, length := range transfer.IterateData(file.File, entry.Size) {
		buffer := chunkPool.Get().(*[chunkSize]byte)
		chunk := &localapipb.FileChunk{EntryIndex: index, Offset: offset, Data: buffer[:length]}
		if readErr = file.ReadFull(chunk.Data, offset); readErr != nil || groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			defer chunkPool.Put(buffer)
			return b.sendChunks(groupCtx, len(chunk.Data), chunk)
		})
	}
	readErr = cmp.Or(readErr, file.Close())
	err := cmp.Or(group.Wait(), ctx.Err())
	if err == nil && readErr != nil {
		err = b.reportProblem(entry.Path, readErr)
	}
	if err != nil {
		return err
	}
	return b.sendChunks(ctx, 0, &localapipb.FileChunk{EntryIndex: index, IsLast: readErr == nil, IsAbandoned: readErr != nil})
}
