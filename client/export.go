package client

import (
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

// Export copies the directory at path, as of one commit, into localDirectory. It keeps symlinks, hard links, modes,
// times, extended attributes and holes, and owners if the caller is root. With At it needs no ring majority. Each local
// directory records the commit, so that Publish and Import do not replace what is saved after it.
//
// A file appears only once it is complete. One that is there already is compared but not written,
// so repeating an export resumes it. If entries are left out the rest is still copied, and the error is ErrIncomplete.
func (c *Client) Export(ctx context.Context, path, localDirectory string, options TransferOptions, readOptions ...ReadOption) (TransferResult, error) {
	if err := checkLocalDirectory(localDirectory); err != nil {
		return TransferResult{}, err
	}
	stream, err := c.openStream(ctx, localapipb.OpenExportMethod, &localapipb.StreamRequest{Target: newTarget(path, readOptions)})
	if err != nil {
		return TransferResult{}, err
	}
	defer stream.close(ctx)
	recorder := &transferRecorder{options: options, result: TransferResult{CommitIndex: CommitIndex(stream.message.TargetIndex)}}
	extractor := transfer.Extractor{
		Directory: localDirectory, Overwrites: options.Overwrite, IsDryRun: options.DryRun, ListsMissing: options.Delete, OnProblem: recorder.addSkip,
		OnDroppedXattrs: func() { recorder.addResult(TransferResult{DroppedXattrCount: 1}) },
		ListPastNames: func(ctx context.Context, relativePath string, index CommitIndex) (map[string]bool, error) {
			names := map[string]bool{}
			for entry, err := range c.List(ctx, string(stream.message.TargetPath)+"/"+relativePath, At(fmt.Sprintf("@%d", index))) {
				if err != nil {
					return nil, err
				}
				names[entry.Name] = true
			}
			return names, nil
		},
		OnFile: func(event *localapipb.StreamEvent, wasUnchanged bool) {
			if recorder.addTransferredBytes(len(event.Data)); wasUnchanged {
				recorder.addResult(TransferResult{UnchangedCount: 1})
				return
			}
			byteCount := int64(len(event.Data))
			for _, extent := range event.Extents {
				byteCount += extent.End - extent.Offset
			}
			recorder.addWrittenPath(string(event.Path))
			recorder.addResult(TransferResult{WrittenCount: 1, ByteCount: byteCount})
		},
		ReadExtent: func(ctx context.Context, version []byte, extent *localapipb.Extent, consume func([]byte) error) error {
			file := &File{ctx: ctx, client: c, info: &FileInfo{VersionID: VersionID(version)}}
			return file.streamRange(extent.Offset, extent.End-extent.Offset, func(data []byte) error {
				recorder.addTransferredBytes(len(data))
				return consume(data)
			})
		},
	}
	err = extractor.Run(ctx, stream.readEvents)
	if recorder.hasSkippedDeletions = options.Delete && extractor.HasUnreadableEntries; err == nil && !extractor.HasUnreadableEntries {
		err = extractor.DeleteMissing(ctx, recorder.addDeletion)
	}
	return recorder.finish(err)
}
