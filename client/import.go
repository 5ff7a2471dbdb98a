package client

import (
	"cmp"
	"context"
	"math"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

var (
	// importLimits bound one transaction, and so the work that an interruption loses. journal/transfers.md compares sizes.
	importLimits  = transfer.Limits{EntryCount: 4096, MetadataBytes: 8 << 20, ContentBytes: 1 << 30}
	publishLimits = transfer.Limits{EntryCount: localapipb.MaxBatchEntries, MetadataBytes: localapipb.MaxBatchMetadataBytes, ContentBytes: math.MaxInt64}
)

// PublishOptions selects what Publish does.
type PublishOptions struct {
	// Base is the WHEN of the tree that the files were derived from. The publish fails with ErrStale if a file that it
	// names was saved, created or deleted after that. If Base is empty, it replaces only the versions that Export or
	// File.WriteLocalFile fetched into the local directory, or that were saved from there. "now" replaces what is current at the start.
	Base string
	// Message, of at most 4,096 bytes, describes the publish in Changes and in the Log of its directories.
	Message string
	// OnProgress is as in TransferOptions.
	OnProgress func(fileCount, byteCount int64)
}

// Publish saves everything in localDirectory below path in one transaction, so that no commit index shows a part of it.
// It creates missing directories, replaces files of the same name, and leaves the others. Attributes are kept as by
// Import. The limit is 90,000 entries.
func (c *Client) Publish(ctx context.Context, localDirectory, path string, options PublishOptions) (TransferResult, error) {
	sender := &batchSender{client: c, localDirectory: localDirectory, path: path, isAtomic: true, baseWhen: options.Base, message: options.Message,
		recorder: &transferRecorder{options: TransferOptions{Overwrite: true, OnProgress: options.OnProgress}}}
	if err := sender.resolveBase(ctx); err != nil {
		return TransferResult{}, err
	}
	return sender.recorder.finish(sender.scanDirectory(publishLimits, func(entries []transfer.Entry) error {
		if entries[0].IsIncomplete {
			return errkind.TooLarge.Errorf("%q has more than %d entries, or %d MiB of names and attributes, which is the limit of one transaction",
				localDirectory, publishLimits.EntryCount, publishLimits.MetadataBytes>>20)
		}
		batch, err := sender.sendBatch(ctx, entries)
		if err != nil {
			return err
		}
		return batch.commit(ctx)
	}))
}

// Import copies localDirectory, of any size, to path in many transactions, and creates missing parents. It keeps
// symlinks, hard links, special files, modes, times, extended attributes and holes, and owners if the caller is root.
//
// A file appears only once it is complete. One that the tree has already is read but not uploaded,
// so repeating an import resumes it. If entries are left out the rest is still copied, and the error is ErrIncomplete.
func (c *Client) Import(ctx context.Context, localDirectory, path string, options TransferOptions) (TransferResult, error) {
	sender := &batchSender{client: c, localDirectory: localDirectory, path: path, baseWhen: options.Base, recorder: &transferRecorder{options: options}}
	if err := sender.resolveBase(ctx); err != nil {
		return TransferResult{}, err
	}
	// A failure stops the scan and the sends, but not a commit in flight, whose outcome would be unknown.
	sendCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	// Consecutive batches share directories, so they commit in order. Scanning and sending run ahead.
	scanned, sent := make(chan []transfer.Entry), make(chan *openBatch)
	go func() {
		defer close(scanned)
		err := sender.scanDirectory(importLimits, func(entries []transfer.Entry) error {
			scanned <- entries
			return sendCtx.Err()
		})
		if err != nil {
			fail(err)
		}
	}()
	go func() {
		defer close(sent)
		for entries := range scanned {
			batch, err := sender.sendBatch(sendCtx, entries)
			if err != nil {
				fail(err)
				continue
			}
			for _, index := range batch.response.UncoveredDirectories {
				if options.Delete && entries[index].IsListed && err == nil {
					err = sender.findMissingNames(sendCtx, entries[index])
				}
			}
			if err != nil {
				fail(err)
			}
			sent <- batch
		}
	}()
	var commitErr error
	for batch := range sent {
		if sendCtx.Err() != nil {
			batch.close(ctx)
		} else if commitErr = batch.commit(ctx); commitErr != nil {
			fail(commitErr)
		}
	}
	err := cmp.Or(commitErr, context.Cause(sendCtx))
	if err == nil && options.Delete {
		err = sender.deleteMissingNames(ctx)
	}
	return sender.recorder.finish(classifyPartialFailure(err, sender.recorder.result.CommitIndex))
}
