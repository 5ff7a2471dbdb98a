package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

// WriteLocalFile copies the open version to localPath, by a temporary file and a rename, and keeps its holes. A new
// file gets mode. An existing file keeps its mode, ACL and group, and a symbolic link to it stays. A device or FIFO cannot be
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
	var owner *syscall.Stat_t
	existing, err := os.Stat(localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		mode &^= f.info.aclDeniedMode
	case err != nil:
		return err
	case !existing.Mode().IsRegular():
		return writeStream(localPath, func(consume func([]byte) error) error { return readExtent(whole, consume) })
	default:
		mode, owner = existing.Mode().Perm(), existing.Sys().(*syscall.Stat_t)
		if localPath, err = filepath.EvalSymlinks(localPath); err != nil {
			return err
		}
	}
	extents := []*localapipb.Extent{whole}
	if f.pin.Load() != nil {
		var response localapipb.OpenResponse
		pin, err := f.client.openHandle(f.ctx, localapipb.OpenMethod, &localapipb.OpenRequest{Target: &localapipb.Target{Version: f.info.VersionID[:]}, NeedsExtents: true}, &response)
		if err != nil {
			return err
		}
		if pin.close(f.ctx); len(response.Extents) > 0 {
			extents = response.Extents
		}
	}
	directory, localName := filepath.Split(localPath) // Unlike filepath.Dir, it keeps a ".." that follows a symlink.
	directory = cmp.Or(directory, "./")
	err = replaceFile(directory, localName, func(file *os.File) error {
		if err := transfer.WriteExtents(file, f.info.Size, extents, readExtent); err != nil {
			return err
		}
		return f.setLocalPermissions(file, mode, owner, localPath)
	})
	if err != nil || f.base == nil {
		return err
	}
	base := proto.CloneOf(f.base)
	base.LocalMode, base.LacksXattrs = new(uint32(mode.Perm())), true
	return addPath(transfer.RecordFetchedFile(directory, base, f.info.Name, localName, uint32(f.info.Mode.Perm()), f.info.GID), directory)
}

// setLocalPermissions gives file the group and the ACL of the file at replacedPath. If replaced is nil, it gets the group of the version.
func (f *File) setLocalPermissions(file *os.File, mode fs.FileMode, replaced *syscall.Stat_t, replacedPath string) error {
	if replaced == nil {
		_ = file.Chown(-1, int(f.info.GID)) // A group that the caller is not in stays unset.
		return file.Chmod(mode)
	}
	if file.Chown(int(replaced.Uid), int(replaced.Gid)) != nil && file.Chown(-1, int(replaced.Gid)) != nil {
		mode &^= 0o070 &^ (mode << 3) // Another group gets no more than other users.
	}
	if err := transfer.CopyAccessACL(file, replacedPath, uint32(mode)); err != nil {
		return err
	}
	return file.Chmod(mode)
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

// replaceFile takes a directory that ends with a slash.
func replaceFile(directory, name string, write func(*os.File) error) error {
	temporary, err := os.OpenFile(directory+transfer.NewTemporaryName(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create the local file %q: %w", directory+name, errors.Unwrap(err))
	}
	if err = errors.Join(write(temporary), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), directory+name)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}

// PutLocalFile is Put for a regular local file that was just opened. It does not read the file's holes, and fails if the
// file changes meanwhile. A new file lacks the permissions that the local one's ACL denies.
// A later Publish or Import from the file's directory may replace the saved version.
func (c *Client) PutLocalFile(ctx context.Context, path string, file *os.File, options PutOptions) (*FileInfo, error) {
	source, sourceErr := transfer.NewSource(file)
	info, err := file.Stat()
	deniedMode, aclErr := transfer.FindACLDeniedMode(file)
	if err := cmp.Or(sourceErr, err, aclErr); err != nil {
		return nil, err
	}
	options.Mode = cmp.Or(options.Mode, defaultFileMode) &^ fs.FileMode(deniedMode)
	var saved *localapipb.FileInfo
	if info.Size() < chunkSize {
		saved, err = c.putSmallFile(ctx, path, source, info, options)
	} else {
		saved, err = c.putUpload(ctx, c.newPutRequest(path, options), func(upload *handle) error {
			if err := writeSparseUpload(ctx, upload, source, info.Size(), options.OnProgress); err != nil {
				return err
			}
			return source.Verify()
		})
	}
	if err != nil {
		return nil, addPath(err, path)
	}
	c.advanceLastRead(path, saved.Identity, saved.Sequence, saved.CommitIndex)
	if directory, name := filepath.Split(file.Name()); name == string(saved.Name) && saved.Base != nil {
		_ = transfer.RecordSavedFile(cmp.Or(directory, "."), saved) // without it, a later publish is refused
	}
	return decodeFileInfo(saved), nil
}

func (c *Client) putSmallFile(ctx context.Context, path string, source *transfer.SourceFile, info fs.FileInfo, options PutOptions) (*localapipb.FileInfo, error) {
	var system unix.Statfs_t
	if unix.Fstatfs(int(source.File.Fd()), &system) == nil && system.Blocks == 0 && info.Sys().(*syscall.Stat_t).Blocks == 0 {
		return c.putContent(ctx, path, source.File, options) // As in /proc and /sys, each read generates the content.
	}
	data := make([]byte, info.Size())
	if err := cmp.Or(source.ReadFull(data, 0), source.Verify()); err != nil {
		return nil, err
	}
	return c.putContent(ctx, path, bytes.NewReader(data), options)
}

func writeSparseUpload(ctx context.Context, upload *handle, source *transfer.SourceFile, size int64, onProgress func(int64)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	var end int64
	sendRange := func(offset, length int64) error {
		chunk := chunkPool.Get().(*[chunkSize]byte)
		if err := source.ReadFull(chunk[:length], offset); err != nil {
			return errors.Join(err, group.Wait())
		}
		reportProgress(onProgress, int(offset+length-end))
		end = offset + length
		startWrite(groupCtx, group, upload, chunk, offset, int(length))
		return nil
	}
	for offset, length := range transfer.IterateData(source.File, size) {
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
