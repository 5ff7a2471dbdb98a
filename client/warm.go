package client

import (
	"context"
	"errors"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/version"
)

// WarmResult counts what Warm has fetched.
type WarmResult struct {
	FileCount, ByteCount int64
	// SkippedCount counts the files and directories that the caller may not read, or that were removed meanwhile.
	SkippedCount int64
}

// Warm fills the peer's cache with the file or directory tree at path. It follows no symbolic link below path.
// onProgress, which may be nil, is called with the running totals, one call at a time.
func (c *Client) Warm(ctx context.Context, path string, onProgress func(WarmResult), options ...ReadOption) (WarmResult, error) {
	info, err := c.Stat(ctx, path, options...)
	if err != nil {
		return WarmResult{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	w := &warmer{client: c, group: group, options: options, onProgress: onProgress}
	group.Go(func() error { return w.warmEntry(ctx, path, info) })
	err = group.Wait()
	return w.result, err
}

type warmer struct {
	client     *Client
	group      *errgroup.Group
	options    []ReadOption
	onProgress func(WarmResult)

	mu     sync.Mutex
	result WarmResult
}

func (w *warmer) addProgress(increase WarmResult) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.result.FileCount += increase.FileCount
	w.result.ByteCount += increase.ByteCount
	w.result.SkippedCount += increase.SkippedCount
	if w.onProgress != nil {
		w.onProgress(w.result)
	}
}

func (w *warmer) warmEntry(ctx context.Context, path string, info *FileInfo) error {
	switch {
	case info.IsDir():
		return w.warmDirectory(ctx, path)
	case info.Mode.IsRegular():
		return addPath(w.warmFile(ctx, info), path)
	}
	return nil
}

func (w *warmer) warmDirectory(ctx context.Context, path string) error {
	for info, err := range w.client.List(ctx, path, w.options...) {
		if err != nil {
			return err
		}
		warmChild := func() error {
			err := w.warmEntry(ctx, strings.TrimSuffix(path, "/")+"/"+info.Name, info)
			if errors.Is(err, ErrAccessDenied) || info.IsDir() && errors.Is(err, ErrNotFound) {
				w.addProgress(WarmResult{SkippedCount: 1})
				return nil
			}
			return err
		}
		// Waiting for a free worker could deadlock, because every worker may be listing a directory.
		if !w.group.TryGo(warmChild) {
			if err := warmChild(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *warmer) warmFile(ctx context.Context, info *FileInfo) error {
	request := &localapipb.BlockPageRequest{Target: &localapipb.Target{Version: info.VersionID[:]}}
	for remainingBytes := info.Size; ; {
		var response localapipb.WarmResponse
		if err := w.client.callRead(ctx, localapipb.WarmMethod, request, &response); err != nil {
			return err
		}
		if !response.HasMore {
			w.addProgress(WarmResult{FileCount: 1, ByteCount: remainingBytes})
			return nil
		}
		byteCount := min(remainingBytes, response.BlockCount*version.BlockSize)
		w.addProgress(WarmResult{ByteCount: byteCount})
		remainingBytes -= byteCount
		request.SkipCount += response.BlockCount
	}
}
