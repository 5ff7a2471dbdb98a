package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const (
	chunkSize = localapipb.MaxChunkSize
	// pipelineDepth is the number of chunks that one transfer has in flight, and so bounds its memory.
	pipelineDepth = 16
	// maxInlineSize is the largest file that comes back whole with Open, and so takes one round trip.
	maxInlineSize = 256 << 10
	// pinCheckInterval is how often an open file asks whether its peer still retains it.
	pinCheckInterval = 2 * time.Second
)

// Stat describes the version that path names. It follows a symbolic link unless NoFollow is given.
func (c *Client) Stat(ctx context.Context, path string, options ...ReadOption) (*FileInfo, error) {
	var response localapipb.FileInfo
	if err := c.callRead(ctx, localapipb.StatMethod, newTarget(path, options), &response); err != nil {
		return nil, addPath(err, path)
	}
	return decodeFileInfo(&response), nil
}

// List yields the entries of a directory in the byte order of their names, all as of one commit, with bounded
// memory. An error is the last item.
func (c *Client) List(ctx context.Context, path string, options ...ReadOption) iter.Seq2[*FileInfo, error] {
	return func(yield func(*FileInfo, error) bool) {
		for request := (&localapipb.ListRequest{Target: newTarget(path, options)}); request != nil; {
			var response localapipb.ListResponse
			if err := c.callRead(ctx, localapipb.ListMethod, request, &response); err != nil {
				yield(nil, addPath(err, path))
				return
			}
			for _, entry := range response.Entries {
				if !yield(decodeFileInfo(entry), nil) {
					return
				}
			}
			request = response.Next
		}
	}
}

// File is one version of a regular file, open for reading. Later saves do not affect it, it needs no ring majority,
// and it stays usable after the peer restarts. ReadAt is safe for concurrent use; Read, Seek and WriteTo share one offset.
type File struct {
	*io.SectionReader // the offset, over the file's own ReadAt

	ctx        context.Context
	client     *Client
	info       *FileInfo
	inlineData []byte
	pin        atomic.Pointer[handle] // nil if the file came back whole
	base       *localapipb.FetchBase  // nil for a version that was found by its ID
	isClosed   atomic.Bool
}

// Open opens the version that path names. ctx governs every read of the file.
func (c *Client) Open(ctx context.Context, path string, options ...ReadOption) (*File, error) {
	file, err := c.openTarget(ctx, newTarget(path, options))
	return file, addPath(err, path)
}

// OpenVersion opens a version by its ID, which needs no ring. The caller needs read permission in that version's
// own mode, and today's permissions of the file and its
// directories. ctx governs every read of the file.
func (c *Client) OpenVersion(ctx context.Context, versionID VersionID) (*File, error) {
	file, err := c.openTarget(ctx, &localapipb.Target{Version: versionID[:]})
	return file, addPath(err, versionID.String())
}

func (c *Client) openTarget(ctx context.Context, target *localapipb.Target) (*File, error) {
	var response localapipb.OpenResponse
	isCurrentRead := len(target.Path) > 0 && len(target.When) == 0
	request := &localapipb.OpenRequest{Target: target, MaxInlineSize: maxInlineSize, ReportsAbsence: isCurrentRead}
	pin, err := c.openHandle(ctx, localapipb.OpenMethod, request, &response)
	if err == nil && response.Info == nil {
		err = peerError{errkind.NotFound.Errorf("%s", response.AbsenceMessage)}
	}
	if isCurrentRead && (err == nil || errors.Is(err, ErrNotFound)) {
		c.lastReads.Set(getPathKey(string(target.Path)), &localapipb.LastRead{
			Identity: bytes.Clone(response.Info.GetIdentity()), Sequence: response.Info.GetSequence(), CommitIndex: response.ObservedIndex,
		})
	}
	if err != nil {
		return nil, err
	}
	file := &File{ctx: ctx, client: c, info: decodeFileInfo(response.Info), inlineData: response.Data, base: response.Base}
	if pin.number != 0 {
		file.pin.Store(pin)
		time.AfterFunc(pinCheckInterval, file.renewPin)
	}
	file.SectionReader = io.NewSectionReader(file, 0, file.info.Size)
	return file, nil
}

func getPathKey(treePath string) string { return path.Clean("/" + treePath) }

// ReadFile returns the whole content of path, and the version that it came from.
func (c *Client) ReadFile(ctx context.Context, path string, options ...ReadOption) ([]byte, *FileInfo, error) {
	file, err := c.Open(ctx, path, options...)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if int64(len(file.inlineData)) == file.info.Size {
		return file.inlineData, file.info, nil
	}
	content := make([]byte, file.info.Size)
	if _, err := file.ReadAt(content, 0); err != nil {
		return nil, nil, addPath(err, path)
	}
	return content, file.info, nil
}

// Info describes the open version.
func (f *File) Info() *FileInfo { return f.info }

// Close lets garbage collection remove the version once it is past retention.
func (f *File) Close() error {
	if f.isClosed.Swap(true) {
		return fs.ErrClosed
	}
	if pin := f.pin.Swap(nil); pin != nil {
		pin.close(f.ctx)
	}
	return nil
}

// renewPin opens the version again if a restart of the peer has ended its handle. It repeats until the file is closed.
func (f *File) renewPin() {
	pin := f.pin.Load()
	if pin == nil || f.ctx.Err() != nil || f.client.isClosed.Load() {
		return
	}
	defer time.AfterFunc(pinCheckInterval, f.renewPin)
	var status localapipb.ReadResponse
	request := &localapipb.ReadRequest{Version: f.info.VersionID[:], Handle: pin.number}
	if f.client.callRead(f.ctx, localapipb.ReadMethod, request, &status) != nil || !status.IsHandleClosed {
		return
	}
	target := &localapipb.Target{Version: f.info.VersionID[:]}
	renewed, err := f.client.openHandle(f.ctx, localapipb.OpenMethod, &localapipb.OpenRequest{Target: target}, &localapipb.OpenResponse{})
	if err == nil && !f.pin.CompareAndSwap(pin, renewed) {
		renewed.close(f.ctx)
	}
}

// ReadAt implements io.ReaderAt. It fetches the chunks of a large buffer in parallel.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, errkind.Invalid.Errorf("read offset is %d, expected at least 0", offset)
	}
	byteCount := 0
	err := f.streamRange(offset, min(int64(len(buffer)), f.info.Size-offset), func(data []byte) error {
		byteCount += copy(buffer[byteCount:], data)
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

// WriteTo implements io.WriterTo, which io.Copy uses. It fetches ahead of writer, with bounded memory.
func (f *File) WriteTo(writer io.Writer) (int64, error) {
	offset, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	var byteCount int64
	err = f.streamRange(offset, f.info.Size-offset, func(data []byte) error {
		writtenCount, err := writer.Write(data)
		byteCount += int64(writtenCount)
		return err
	})
	_, seekErr := f.Seek(byteCount, io.SeekCurrent)
	return byteCount, errors.Join(err, seekErr)
}

// streamRange passes length bytes from offset to consume, in order. The range must end within the file.
func (f *File) streamRange(offset, length int64, consume func([]byte) error) error {
	if f.isClosed.Load() {
		return fs.ErrClosed
	}
	if length <= 0 {
		return nil
	}
	end := offset + length
	if end <= int64(len(f.inlineData)) {
		return consume(f.inlineData[offset:end])
	}
	if end-offset <= chunkSize {
		return f.readChunk(f.ctx, offset, end, nil, consume)
	}
	// Each chunk is fetched at once, and consumed after its predecessor.
	group, ctx := errgroup.WithContext(f.ctx)
	group.SetLimit(pipelineDepth)
	var previousConsumed chan struct{}
	for offset < end && ctx.Err() == nil {
		chunkOffset, chunkEnd, turn, consumed := offset, min(end, offset-offset%chunkSize+chunkSize), previousConsumed, make(chan struct{})
		group.Go(func() error {
			err := f.readChunk(ctx, chunkOffset, chunkEnd, turn, consume)
			if err == nil {
				close(consumed)
			}
			return err
		})
		offset, previousConsumed = chunkEnd, consumed
	}
	if err := group.Wait(); err != nil || offset == end {
		return err
	}
	return f.ctx.Err()
}

// readChunk fetches the bytes from offset to end, waits for turn unless it is nil, and passes them to consume.
func (f *File) readChunk(ctx context.Context, offset, end int64, turn <-chan struct{}, consume func([]byte) error) error {
	var response localapipb.ReadResponse
	request := &localapipb.ReadRequest{Version: f.info.VersionID[:], Offset: offset, Length: uint32(end - offset)}
	if pin := f.pin.Load(); pin != nil {
		request.Handle = pin.number
	}
	if err := f.client.callRead(ctx, localapipb.ReadMethod, request, &response); err != nil {
		return err
	}
	if turn != nil {
		select {
		case <-turn:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for _, data := range response.Slices {
		if err := consume(data); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	if offset != end {
		return errkind.Corrupt.Errorf("a read of version %s ended at offset %d, expected %d", f.info.VersionID, offset, end)
	}
	return nil
}
