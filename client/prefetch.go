package client

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxPrefetchAttempts bounds the restarts of the peer that one Prefetch waits through.
const maxPrefetchAttempts = 3

// PrefetchResult counts the regular files that Prefetch has found. A file with several names counts once.
type PrefetchResult struct {
	FileCount, ByteCount int64
	// RemainingBytes is the part of ByteCount that is still to be loaded. It is zero after a success.
	RemainingBytes int64
	// FetchedBytes is the content that came from other peers. It omits a file of up to 16 KiB that is itself one of the
	// paths, since that content arrives with the lookup. Only root and the peer's own user get the measured figure. For
	// others it is an estimate that reveals no other user's reads: the content that the peer does not store, and that was
	// not in the caller's latest prefetches.
	FetchedBytes int64
	// SkippedCount counts the files and directories that the caller may not read, in directories that it may list.
	SkippedCount int64
}

// Prefetch loads the files at and below paths that the caller may read into the peer's disk cache, as of one commit, and
// returns when they are there. It follows no symbolic link below a path. It fails with ErrTooLarge, before it has loaded
// a data block, if they cannot fit. The end of ctx stops the work.
//
// onProgress, which may be nil, is called with the running totals, one call at a time.
func (c *Client) Prefetch(ctx context.Context, paths []string, onProgress func(PrefetchResult), options ...ReadOption) (result PrefetchResult, err error) {
	request := &localapipb.PrefetchRequest{StepTimeoutNanoseconds: int64(c.timeout),
		Targets: sliceutil.Map(paths, func(path string) *localapipb.Target { return newTarget(path, options) })}
	if size := request.SizeVT(); size > localapipb.MaxChunkSize {
		return result, errkind.Invalid.Errorf("the %d paths take %d bytes, and the limit is %d; name their directories", len(paths), size, localapipb.MaxChunkSize)
	}
	for range maxPrefetchAttempts {
		stream, earlierFetchedBytes := eventStream{message: &localapipb.Stream{}, isReadOnly: true}, result.FetchedBytes
		if stream.handle, err = c.openHandle(ctx, localapipb.OpenPrefetchMethod, request, stream.message); err != nil {
			break
		}
		err = stream.readEvents(ctx, func(event *localapipb.StreamEvent) error {
			total := event.Prefetch
			result = PrefetchResult{FileCount: total.GetFileCount(), ByteCount: total.GetByteCount(), RemainingBytes: total.GetRemainingBytes(),
				FetchedBytes: earlierFetchedBytes + total.GetFetchedBytes(), SkippedCount: total.GetSkippedCount()}
			if onProgress != nil {
				onProgress(result)
			}
			return nil
		})
		if stream.close(ctx); !errors.Is(err, rpc.ErrTransport) || ctx.Err() != nil {
			break
		}
	}
	return result, err
}

// WarmResult is the part of PrefetchResult that Warm returns. ByteCount counts the loaded bytes.
type WarmResult struct {
	FileCount, ByteCount int64
	SkippedCount         int64
}

// Warm is the earlier name of Prefetch, for one path.
func (c *Client) Warm(ctx context.Context, path string, onProgress func(WarmResult), options ...ReadOption) (result WarmResult, err error) {
	_, err = c.Prefetch(ctx, []string{path}, func(total PrefetchResult) {
		if result = (WarmResult{total.FileCount, total.ByteCount - total.RemainingBytes, total.SkippedCount}); onProgress != nil {
			onProgress(result)
		}
	}, options...)
	return result, err
}
