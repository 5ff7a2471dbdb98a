// Package clientfs runs the benchmarks through the Go client, on a machine that cannot mount.
package clientfs

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/bench"
)

type fileSystem struct {
	ctx  context.Context
	peer *client.Client
}

// New returns the tree as peer sees it. ctx governs every call.
func New(ctx context.Context, peer *client.Client) bench.FileSystem { return fileSystem{ctx, peer} }

func (f fileSystem) GetSize(path string) (int64, error) {
	info, err := f.peer.Stat(f.ctx, path)
	if err != nil {
		return 0, err
	}
	return info.Size, nil
}

func (f fileSystem) ReadExtents(path string, extents []bench.Extent, _ bool) error {
	file, err := f.peer.Open(f.ctx, path)
	if err != nil {
		return err
	}
	defer file.Close()
	for index, extent := range extents {
		byteCount, err := file.ReadAt(extent.Data, extent.Offset)
		if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a lost connection.
			return err
		}
		extents[index].Data = extent.Data[:byteCount]
	}
	return nil
}

func (f fileSystem) WriteFile(path string, data []byte) error {
	var options client.PutOptions
	if info, err := f.peer.Stat(f.ctx, path); err == nil {
		options.Replaces = info.VersionID
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err := f.peer.Put(f.ctx, path, bytes.NewReader(data), options)
	return err
}

func (f fileSystem) Rename(oldPath, newPath string) error {
	return f.peer.Rename(f.ctx, oldPath, newPath)
}

func (f fileSystem) MakeDirectories(path string) error { return f.peer.MkdirAll(f.ctx, path, 0o755) }

func (f fileSystem) RemoveAll(path string) error {
	if err := f.peer.RemoveAll(f.ctx, path, nil); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return nil
}
