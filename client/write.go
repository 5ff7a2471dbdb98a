package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const defaultFileMode = 0o644

// PutOptions states what a save replaces.
type PutOptions struct {
	// Replaces is the version that the caller read. The save fails with ErrStale unless it is still current.
	// If it is zero the path must not exist, or the save fails with ErrExists.
	Replaces VersionID

	// Mode is the permissions of a new file; zero means 0644. No umask applies, except that of WithUmask. A replaced file keeps its mode.
	Mode fs.FileMode

	// OnProgress, which may be nil, is called with the bytes read since its last call.
	OnProgress func(byteCount int64)
}

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Put saves everything that content yields as the next version of path, atomically and with bounded memory, and
// returns that version. It returns once three peers have synced every block and the ring has committed. The parent
// directory must exist. Content under 1 MiB takes one round trip to the peer.
func (c *Client) Put(ctx context.Context, path string, content io.Reader, options PutOptions) (*FileInfo, error) {
	saved, err := c.putContent(ctx, path, content, options)
	if err != nil {
		return nil, addPath(err, path)
	}
	c.advanceLastRead(path, saved.Identity, saved.Sequence, saved.CommitIndex)
	return decodeFileInfo(saved), nil
}

func (c *Client) putContent(ctx context.Context, path string, content io.Reader, options PutOptions) (*localapipb.FileInfo, error) {
	request := c.newPutRequest(path, options)
	chunk, length, err := readChunk(content)
	if err != nil {
		return nil, err
	}
	defer chunkPool.Put(chunk)
	if length == chunkSize {
		return c.putUpload(ctx, request, func(upload *handle) error {
			return writeUpload(ctx, upload, io.MultiReader(bytes.NewReader(chunk[:]), content), options.OnProgress)
		})
	}
	reportProgress(options.OnProgress, length)
	request.Data = chunk[:length]
	response := &localapipb.FileInfo{}
	return response, c.callWrite(ctx, localapipb.PutMethod, request, response)
}

func (c *Client) newPutRequest(path string, options PutOptions) *localapipb.PutRequest {
	mode := cmp.Or(options.Mode, defaultFileMode)
	request := &localapipb.PutRequest{Destination: &localapipb.Destination{Path: []byte(path), Mode: uint32(mode &^ c.umask), UmaskClearedMode: uint32(mode & c.umask)}}
	if !options.Replaces.IsZero() {
		request.Destination.Replaces = options.Replaces[:]
	}
	return request
}

// putUpload saves the content that write sends to an upload handle.
func (c *Client) putUpload(ctx context.Context, request *localapipb.PutRequest, write func(upload *handle) error) (*localapipb.FileInfo, error) {
	upload, err := c.openHandle(ctx, localapipb.OpenUploadMethod, request.Destination, &localapipb.OpenUploadResponse{})
	if err != nil {
		return nil, err
	}
	defer upload.close(ctx)
	if err := write(upload); err != nil {
		return nil, err
	}
	request.Handle = upload.number
	response := &localapipb.FileInfo{}
	return response, upload.call(ctx, localapipb.PutMethod, request, response, false)
}

// writeUpload sends content to an upload handle, reading ahead while earlier chunks are in flight.
func writeUpload(ctx context.Context, upload *handle, content io.Reader, onProgress func(int64)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	for offset := int64(0); groupCtx.Err() == nil; offset += chunkSize {
		chunk, length, err := readChunk(content)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		reportProgress(onProgress, length)
		if startWrite(groupCtx, group, upload, chunk, offset, length); length < chunkSize {
			return group.Wait()
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// startWrite sends the first length bytes of chunk in group, and then returns chunk to chunkPool.
func startWrite(ctx context.Context, group *errgroup.Group, upload *handle, chunk *[chunkSize]byte, offset int64, length int) {
	group.Go(func() error {
		defer chunkPool.Put(chunk)
		request := &localapipb.WriteRequest{Handle: upload.number, Offset: offset, Data: chunk[:length]}
		return upload.call(ctx, localapipb.WriteMethod, request, &localapipb.Empty{}, true)
	})
}

// readChunk fills a buffer from chunkPool, and returns a short length only at the end of content. Unlike
// io.ReadFull it keeps that end apart from a reader's own io.ErrUnexpectedEOF, which must not be saved as a whole file.
func readChunk(content io.Reader) (*[chunkSize]byte, int, error) {
	chunk, length := chunkPool.Get().(*[chunkSize]byte), 0
	for length < chunkSize {
		readCount, err := content.Read(chunk[length:])
		length += readCount
		if err == io.EOF {
			break
		}
		if err != nil {
			chunkPool.Put(chunk)
			return nil, 0, err
		}
	}
	return chunk, length, nil
}

// Mkdir creates a directory. No umask applies to mode, except that of WithUmask.
func (c *Client) Mkdir(ctx context.Context, path string, mode fs.FileMode) error {
	request := &localapipb.MkdirRequest{Path: []byte(path), Mode: uint32(mode &^ c.umask), UmaskClearedMode: uint32(mode & c.umask)}
	return addPath(c.callWrite(ctx, localapipb.MkdirMethod, request, &localapipb.Empty{}), path)
}

// MkdirAll creates a directory and its missing parents, one transaction each. An existing directory is no error.
func (c *Client) MkdirAll(ctx context.Context, path string, mode fs.FileMode) error {
	request := &localapipb.MkdirRequest{Path: []byte(path), Mode: uint32(mode &^ c.umask), UmaskClearedMode: uint32(mode & c.umask), CreateParents: true}
	return addPath(c.callWrite(ctx, localapipb.MkdirMethod, request, &localapipb.Empty{}), path)
}

// Rename moves oldPath to newPath atomically. What newPath named stays in its history. It fails with ErrStale if another
// user or workstation has saved newPath since this Client last read it by Open or ReadFile, without At.
func (c *Client) Rename(ctx context.Context, oldPath, newPath string) error {
	lastRead, _ := c.lastReads.GetIfPresent(getPathKey(newPath))
	return c.sendRename(ctx, &localapipb.RenameRequest{OldPath: []byte(oldPath), NewPath: []byte(newPath), LastRead: lastRead})
}

// RenameNoReplace is Rename, but fails with ErrExists if newPath exists.
func (c *Client) RenameNoReplace(ctx context.Context, oldPath, newPath string) error {
	return c.sendRename(ctx, &localapipb.RenameRequest{OldPath: []byte(oldPath), NewPath: []byte(newPath), NoReplace: true})
}

func (c *Client) sendRename(ctx context.Context, request *localapipb.RenameRequest) error {
	moved := &localapipb.LastRead{}
	if err := c.callWrite(ctx, localapipb.RenameMethod, request, moved); err != nil {
		return fmt.Errorf("%q to %q: %w", request.OldPath, request.NewPath, err)
	}
	c.advanceLastRead(string(request.NewPath), moved.Identity, moved.Sequence, moved.CommitIndex)
	return nil
}

// advanceLastRead records the client's own change of a path that it has read. An empty identity forgets the read.
func (c *Client) advanceLastRead(path string, identity []byte, sequence, commitIndex uint64) {
	c.lastReads.ComputeIfPresent(getPathKey(path), func(*localapipb.LastRead) (*localapipb.LastRead, otter.ComputeOp) {
		if len(identity) == 0 {
			return nil, otter.InvalidateOp
		}
		return &localapipb.LastRead{Identity: bytes.Clone(identity), Sequence: sequence, CommitIndex: commitIndex}, otter.WriteOp
	})
}

// Remove removes a file, symbolic link or empty directory. Its versions stay readable for the retention period.
func (c *Client) Remove(ctx context.Context, path string) error {
	return addPath(c.callWrite(ctx, localapipb.RemoveMethod, &localapipb.RemoveRequest{Path: []byte(path)}, &localapipb.RemoveResponse{}), path)
}

// RemoveAll removes path and everything below it. It takes many transactions, so after an error any part may be
// removed. It stops with ErrStale once path names another directory. Unlike os.RemoveAll it fails with ErrNotFound if
// path does not exist. onProgress, which may be nil, is called with the number of entries removed since its last call.
func (c *Client) RemoveAll(ctx context.Context, path string, onProgress func(removedCount int64)) error {
	request := &localapipb.RemoveRequest{Path: []byte(path), IsRecursive: true}
	for hasChanged := false; ; hasChanged = true {
		var response localapipb.RemoveResponse
		if err := c.callWrite(ctx, localapipb.RemoveMethod, request, &response); err != nil && hasChanged {
			return errkind.MarkPartial(addPath(err, path), "stopped after removing a part")
		} else if err != nil {
			return addPath(err, path)
		}
		if onProgress != nil {
			onProgress(response.RemovedCount)
		}
		if request.Identity = response.Identity; !response.HasMore {
			return nil
		}
	}
}
