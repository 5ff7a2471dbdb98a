package ringclient

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"lukechampine.com/blake3"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// backupTrailerName is the last file of a backup. It carries the format version, and holds the hash of the other files.
const (
	backupTrailerName   = backupTrailerPrefix + "1"
	backupTrailerPrefix = "pumalo-ring-backup-"
)

// FileSink consumes one file of a checkpoint.
type FileSink func(name string, size int64, content io.Reader) error

// CopyCheckpoint passes a consistent copy of the state of the member at address to sink. Commits continue meanwhile.
// It returns the commit index of the copy, which is zero from a member of an earlier release.
func CopyCheckpoint(ctx context.Context, transport rpc.Transport, address string, onOpen func(checkpointID uint64), sink FileSink) (id.CommitIndex, error) {
	var checkpoint ringpb.Checkpoint
	if err := transport.Call(ctx, address, ringpb.MethodOpenCheckpoint, &ringpb.Empty{}, &checkpoint); err != nil {
		return 0, err
	}
	defer func() {
		_ = transport.Send(address, ringpb.MethodCloseCheckpoint, &ringpb.Checkpoint{Id: checkpoint.Id}) // it also expires
	}()
	onOpen(checkpoint.Id)
	for i, file := range checkpoint.Files {
		reader := &chunkReader{size: file.Size, fetchChunk: func(offset int64) ([]byte, error) {
			return fetchChunk(ctx, transport, address, &ringpb.ChunkRequest{CheckpointId: checkpoint.Id, FileIndex: uint32(i), Offset: offset})
		}}
		if err := sink(file.Name, file.Size, reader); err != nil {
			return 0, fmt.Errorf("copy checkpoint file %s from %s: %w", file.Name, address, err)
		}
	}
	return id.CommitIndex(checkpoint.CommitIndex), nil
}

func fetchChunk(ctx context.Context, transport rpc.Transport, address string, request *ringpb.ChunkRequest) ([]byte, error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		var chunk ringpb.Chunk
		err := transport.Call(ctx, address, ringpb.MethodReadCheckpoint, request, &chunk)
		if !errors.Is(err, rpc.ErrTransport) || attemptCount == maxAttemptCount {
			return chunk.Data, err
		}
	}
}

type chunkReader struct {
	fetchChunk   func(offset int64) ([]byte, error)
	offset, size int64
	chunk        []byte
}

func (r *chunkReader) Read(buffer []byte) (count int, err error) {
	if r.offset >= r.size {
		return 0, io.EOF
	}
	if len(r.chunk) == 0 {
		r.chunk, err = r.fetchChunk(r.offset)
	}
	count = copy(buffer, r.chunk)
	r.chunk, r.offset = r.chunk[count:], r.offset+int64(count)
	return count, err
}

// Backup writes the ring's state to output as a tar archive, with every commit that was acknowledged before the call.
// It holds pointers and records, not blocks. Backup returns its commit index, as CopyCheckpoint does. It fails with
// errkind.Corrupt if the leader's state is damaged; that member then steps down, unless it is the only one.
func (c *Client) Backup(ctx context.Context, output io.Writer) (id.CommitIndex, error) {
	var address string
	err := c.callLeader(ctx, func(ctx context.Context, target *leader) error {
		address = target.address
		return c.confirmThroughLeader(ctx, target)
	})
	if err != nil {
		return 0, err
	}
	archive, hash := tar.NewWriter(output), blake3.New(32, nil)
	writeFile := func(name string, size int64, content io.Reader) error {
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600}); err != nil {
			return err
		}
		_, err := io.Copy(io.MultiWriter(archive, hash), content)
		return err
	}
	index, err := CopyCheckpoint(ctx, c.config.Transport, address, func(uint64) {}, writeFile)
	if err != nil {
		return 0, err
	}
	return index, errors.Join(writeFile(backupTrailerName, int64(hash.Size()), bytes.NewReader(hash.Sum(nil))), archive.Close())
}

// ReadBackup passes the files of a backup to sink. It fails with errkind.Corrupt, possibly after the last file, if the
// backup is incomplete or altered.
func ReadBackup(input io.Reader, sink FileSink) error {
	archive, hash := tar.NewReader(input), blake3.New(32, nil)
	for {
		header, err := archive.Next()
		if err != nil {
			return errkind.Corrupt.Errorf("the input is not a complete ring backup: %w", err)
		}
		if header.Name == backupTrailerName {
			break
		}
		if strings.HasPrefix(header.Name, backupTrailerPrefix) {
			return errkind.Unsupported.Errorf("the ring backup has the format %q, expected %q", header.Name, backupTrailerName)
		}
		if err := sink(header.Name, header.Size, io.TeeReader(archive, hash)); errors.Is(err, io.ErrUnexpectedEOF) {
			return errkind.Corrupt.Errorf("the ring backup ends within file %q", header.Name)
		} else if err != nil {
			return err
		}
	}
	expected := make([]byte, hash.Size())
	if _, err := io.ReadFull(archive, expected); err != nil || !bytes.Equal(expected, hash.Sum(nil)) {
		return errkind.Corrupt.Errorf("the ring backup has hash %x, expected %x", hash.Sum(nil), expected)
	}
	return nil
}
