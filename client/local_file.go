package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

// WriteLocalFile copies the open version to localPath, by a temporary file and a rename, and keeps its holes. A new
// file gets mode. An existing file keeps its permissions, and a symbolic link to it stays. A device or FIFO cannot be
// replaced, and is written directly. onProgress, which may be nil, is called with the bytes copied since its last call.
//
// Like Export, it records the version in the local directory, so that Publish and Import do not replace a later one.
func (f *File) WriteLocalFile(localPath string, mode fs.FileMode, onProgress func(byteCount int64)) error {
	readExtent := func(extent *localapipb.Extent, consume func([]byte) error) error {
		return f.streamRange(extent.Offset, extent.End-extent.Offset, func(data []byte) error {
			reportProgress(onProgress, len(data))
			return consume(data)
		})
	}
	whole := &localapipb.Extent{End: f.info.Size}
	existing, err := os.Stat(localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !existing.Mode().IsRegular():
		return writeStream(localPath, func(consume func([]byte) error) error { return readExtent(whole, consume) })
	default:
		mode = existing.Mode().Perm()
		if localPath, err = filepath.EvalSymlinks(localPath); err != nil {
			return err
		}
	}
	extents := []*localapipb.Extent{whole}
	if f.pin.number != 0 {
		var response localapipb.OpenResponse
		pin, err := f.client.openHandle(f.ctx, localapipb.OpenMethod, &localapipb.OpenRequest{Target: &localapipb.Target{Version: f.info.VersionID[:]}, NeedsExtents: true}, &response)
		if err != nil {
			return err
		}
		if pin.close(f.ctx); len(response.Extents) > 0 {
			extents = response.Extents
		}
	}
	directory := filepath.Dir(localPath)
	err = replaceFile(localPath, mode, func(file *os.File) error { return transfer.WriteExtents(file, f.info.Size, extents, readExtent) })
	if err != nil || f.base == nil {
		return err
	}
	return addPath(transfer.RecordFetchedFile(directory, f.base, filepath.Base(localPath) == f.info.Name), directory)
}

func reportProgress(onProgress func(byteCount int64), byteCount int) {
	if onProgress != nil {
		onProgress(int64(byteCount))
	}
}

func writeStream(localPath string, read func(consume func([]byte) error) error) error {
	file, err := os.OpenFile(localPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(read(func(data []byte) error {
		_, err := file.Write(data)
		return err
	}), file.Close())
}

func replaceFile(localPath string, mode fs.FileMode, write func(*os.File) error) error {
	temporary, err := os.CreateTemp(filepath.Dir(localPath), ".pumalo-get-*")
	if err != nil {
		return fmt.Errorf("create the local file %q: %w", localPath, errors.Unwrap(err))
	}
	if err = errors.Join(write(temporary), temporary.Chmod(mode), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), localPath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}

// PutLocalFile is Put for a regular local file that was just opened. It does not read the file's holes. If files were
// fetched into the file's directory, a later Publish or Import from there may replace the saved version.
func (c *Client) PutLocalFile(ctx context.Context, path string, file *os.File, options PutOptions) (saved *FileInfo, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	const sectorSize = 512
	if info.Size() < chunkSize || info.Sys().(*syscall.Stat_t).Blocks*sectorSize >= info.Size() {
		saved, err = c.Put(ctx, path, file, options)
	} else {
		saved, err = c.putUpload(ctx, newPutRequest(path, options), func(upload *handle) error {
			return writeSparseUpload(ctx, upload, file, info.Size(), options.OnProgress)
		})
	}
	if err == nil && filepath.Base(file.Name()) == saved.Name {
		_ = transfer.RecordOwnCommit(filepath.Dir(file.Name()), saved.CommitIndex) // without it, a later publish is refused
	}
	return saved, addPath(err, path)
}

func writeSparseUpload(ctx context.Context, upload *handle, file *os.File, size int64, onProgress func(int64)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	var end int64
	sendRange := func(offset, length int64) error {
		chunk := chunkPool.Get().(*[chunkSize]byte)
		if err := transfer.ReadFull(file, chunk[:length], offset); err != nil {
			return errors.Join(err, group.Wait())
		}
		reportProgress(onProgress, int(offset+length-end))
		end = offset + length
		startWrite(groupCtx, group, upload, chunk, offset, int(length))
		return nil
	}
	for offset, length := range transfer.IterateData(file, size) {
		if groupCtx.Err() != nil {
			break
		}
		if err := sendRange(offset, length); err != nil {
			return err
		}
	}
	if end < size { // The last byte sets the size.
		if err := sendRange(size-1, 1); err != nil {
			return err
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
