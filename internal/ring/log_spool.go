package ring

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/state"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Downloading and loading a large state can take longer than the source keeps its log, which is in memory. So the receiver
// meanwhile copies the entries that follow the checkpoint to its disk, and applies them before it takes part in Raft.

const spoolPollInterval = 200 * time.Millisecond

// readLog serves ringpb.MethodReadLog.
func (r *replica) readLog(_ context.Context, request *ringpb.LogRequest) (*ringpb.Chunk, error) {
	lastIndex, err := r.checkpoints.advanceLogIndex(request)
	if err != nil {
		return nil, err
	}
	var message raftpb.Message
	storedIndex, _ := r.log.Entries.LastIndex()
	if endIndex := min(storedIndex, r.store.GetSummary().Applied.Index); lastIndex < endIndex {
		if message.Entries, err = r.log.Entries.Entries(lastIndex+1, endIndex+1, checkpointChunkSize); err != nil {
			return nil, errkind.Expired.Errorf("read the log of ring member %s after entry %d: %w", r.config.Name, lastIndex, err)
		}
	}
	data, err := proto.Marshal(&message)
	return &ringpb.Chunk{Data: data}, err
}

// logSpool is the copy of the entries after one checkpoint, in numbered files. It only saves time: after any failure, Raft
// sends the rest, or the member downloads again.
type logSpool struct {
	server    *Server
	fileCount atomic.Int64
	cancel    context.CancelFunc
	stopped   chan struct{}
}

func startLogSpool(server *Server, address string, checkpointID uint64) *logSpool {
	ctx, cancel := context.WithCancel(server.lifetime)
	s := &logSpool{server: server, cancel: cancel, stopped: make(chan struct{})}
	server.supervisor.Go(func() {
		defer close(s.stopped)
		if err := s.copyEntries(ctx, address, &ringpb.LogRequest{CheckpointId: checkpointID}); ctx.Err() == nil {
			server.config.Logger.Info("ring member stops copying the log that follows the downloaded state", "error", err)
		}
	})
	return s
}

func (s *logSpool) getPath(fileIndex int64) string {
	return s.server.directory.getPath(spoolDirectory, fmt.Sprintf("%016x", fileIndex))
}

func (s *logSpool) copyEntries(ctx context.Context, address string, request *ringpb.LogRequest) error {
	config := s.server.config
	if err := config.FS.MkdirAll(s.server.directory.getPath(spoolDirectory), 0o700); err != nil {
		return err
	}
	for delay := spoolPollInterval; goroutine.Sleep(ctx, delay); {
		var chunk ringpb.Chunk
		var message raftpb.Message
		err := config.Transport.Call(ctx, address, ringpb.MethodReadLog, request, &chunk)
		if delay = spoolPollInterval; errors.Is(err, rpc.ErrTransport) {
			continue
		} else if err == nil {
			err = proto.Unmarshal(chunk.Data, &message)
		}
		if err != nil {
			return err
		} else if len(message.Entries) == 0 {
			continue
		}
		data := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(chunk.Data)), chunk.Data...)
		if err := atomicfile.WriteUnsynced(config.FS, s.getPath(s.fileCount.Load()), data); err != nil {
			return errors.Join(err, s.removeFiles()) // The state needs the space more.
		}
		s.fileCount.Add(1)
		if request.LastIndex = message.Entries[len(message.Entries)-1].GetIndex(); len(chunk.Data) >= maxMessageSize {
			delay = 0
		}
	}
	return ctx.Err()
}

// readEntries removes a file, and returns its entries unless it is missing or damaged.
func (s *logSpool) readEntries(fileIndex int64) []*raftpb.Entry {
	data, err := atomicfile.ReadFile(s.server.config.FS, s.getPath(fileIndex))
	_ = s.server.config.FS.Remove(s.getPath(fileIndex)) // close tries again
	var message raftpb.Message
	if err != nil || len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) ||
		proto.Unmarshal(data[crc32.Size:], &message) != nil {
		return nil
	}
	return message.Entries
}

// applyTo durably applies the entries to the state of the checkpoint, including those that arrive meanwhile. s may be nil.
func (s *logSpool) applyTo(store *state.Store) error {
	if s == nil || s.fileCount.Load() == 0 {
		return nil
	}
	for fileIndex := int64(0); fileIndex < s.fileCount.Load() && s.server.lifetime.Err() == nil; fileIndex++ {
		for _, entry := range s.readEntries(fileIndex) {
			var err error
			switch {
			case entry.GetIndex() != store.GetSummary().Applied.Index+1: // The state has it, or lacks one before it.
			case entry.GetType() == raftpb.EntryNormal:
				_, err = store.Apply(getPosition(entry), entry.Data)
			default:
				_, err = applyMembershipEntry(store, entry)
			}
			if err != nil {
				return err
			}
		}
	}
	return store.Flush(s.server.lifetime)
}

func (s *logSpool) removeFiles() error {
	return s.server.config.FS.RemoveAll(s.server.directory.getPath(spoolDirectory))
}

// close ends the copying. s may be nil.
func (s *logSpool) close() {
	if s != nil {
		s.cancel()
		<-s.stopped
		_ = s.removeFiles() // The next start removes what is left.
	}
}
