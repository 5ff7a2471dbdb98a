package ring

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	checkpointChunkSize = 4 << 20
	maxOpenCheckpoints  = 16

	// checkpointIdleTimeout ends an abandoned download. It is also how long the log is kept after the receiver's last
	// request.
	checkpointIdleTimeout = time.Minute
)

// checkpoint is a copy of the state that another member or a backup downloads.
type checkpoint struct {
	files       []*ringpb.CheckpointFile // nil once the download is complete
	logIndex    uint64                   // its receiver gets at least the entries up to here
	lastUseTime time.Time
}

type checkpointTable struct {
	mutex sync.Mutex
	byID  map[uint64]*checkpoint
}

func (t *checkpointTable) add(checkpointID uint64, added *checkpoint) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	openCount := 0
	for _, existing := range t.byID {
		if existing.files != nil {
			openCount++
		}
	}
	if openCount >= maxOpenCheckpoints {
		return errkind.Overloaded.Errorf("%d downloads of the ring's state are in progress", openCount)
	}
	if t.byID == nil {
		t.byID = map[uint64]*checkpoint{}
	}
	t.byID[checkpointID] = added
	return nil
}

func (t *checkpointTable) findFile(request *ringpb.ChunkRequest) (*ringpb.CheckpointFile, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.byID[request.CheckpointId]
	if source == nil || int(request.FileIndex) >= len(source.files) {
		return nil, errkind.Unavailable.Errorf("checkpoint %x has expired or has no file %d", request.CheckpointId, request.FileIndex)
	}
	source.lastUseTime = time.Now()
	return source.files[request.FileIndex], nil
}

// advanceLogIndex records the entries that the receiver of a checkpoint has, and returns the index of the last.
func (t *checkpointTable) advanceLogIndex(request *ringpb.LogRequest) (uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.byID[request.CheckpointId]
	if source == nil {
		return 0, errkind.Unavailable.Errorf("checkpoint %x has expired", request.CheckpointId)
	}
	source.logIndex, source.lastUseTime = max(source.logIndex, request.LastIndex), time.Now()
	return source.logIndex, nil
}

func (r *replica) getCheckpointPath(checkpointID uint64) string {
	return r.server.directory.getPath(checkpointsDirectory, fmt.Sprintf("%016x", checkpointID))
}

func (r *replica) openCheckpoint(ctx context.Context, _ *ringpb.Empty) (*ringpb.Checkpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()

	r.waitForTick(ctx)
	checkpointID, logIndex := rand.Uint64(), r.store.GetSummary().Applied.Index
	files, commitIndex, err := r.writeCheckpoint(ctx, r.getCheckpointPath(checkpointID))
	if err == nil {
		err = r.checkpoints.add(checkpointID, &checkpoint{files: files, logIndex: logIndex, lastUseTime: time.Now()})
	}
	if err != nil {
		r.removeCheckpointFiles(checkpointID)
		return nil, fmt.Errorf("create a checkpoint on ring member %s: %w", r.config.Name, r.handleDamage(err))
	}
	return &ringpb.Checkpoint{Id: checkpointID, Files: files, CommitIndex: uint64(commitIndex)}, nil
}

// waitForTick has a leader apply an entry with the present time, so that a restore knows the tree at each earlier time.
func (r *replica) waitForTick(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceInterval)
	defer cancel()
	r.mutex.Lock()
	lastIndex := r.status.last.Index
	r.mutex.Unlock()
	for r.requestTick(); r.role.Load().isLeader && r.store.GetSummary().Applied.Index <= lastIndex; {
		if !goroutine.Sleep(ctx, tickPollInterval) {
			return
		}
	}
}

// handleDamage returns err, and if that proves the state damaged, has the member fetch another. A single voter has no
// other, and keeps serving from memory so that the files can be exported.
func (r *replica) handleDamage(err error) error {
	if isDamage(err) && len(r.store.GetMembership().ListVoters()) > 1 {
		r.stop(err)
	}
	return err
}

func (r *replica) writeCheckpoint(ctx context.Context, path string) ([]*ringpb.CheckpointFile, id.CommitIndex, error) {
	commitIndex, err := r.store.WriteCheckpoint(ctx, path)
	if err != nil {
		return nil, 0, err
	}
	names, err := r.config.FS.List(path)
	slices.Sort(names)
	var files []*ringpb.CheckpointFile
	for _, name := range names {
		info, err := r.config.FS.Stat(r.config.FS.PathJoin(path, name))
		if err != nil {
			return nil, 0, err
		}
		files = append(files, &ringpb.CheckpointFile{Name: name, Size: info.Size()})
	}
	return files, commitIndex, err
}

func (r *replica) readCheckpoint(ctx context.Context, request *ringpb.ChunkRequest) (*ringpb.Chunk, error) {
	source, err := r.checkpoints.findFile(request)
	if err != nil {
		return nil, err
	}
	if request.Offset < 0 || request.Offset >= source.Size {
		return nil, errkind.Invalid.Errorf("offset %d is outside checkpoint file %s of %d bytes", request.Offset, source.Name, source.Size)
	}
	path := r.config.FS.PathJoin(r.getCheckpointPath(request.CheckpointId), source.Name)
	if request.Offset == 0 { // Nothing else reads a table whose pointers are in memory.
		if err := r.store.VerifyCheckpointFile(ctx, path); err != nil {
			return nil, fmt.Errorf("ring member %s: %w", r.config.Name, r.handleDamage(err))
		}
	}
	file, err := r.config.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := &ringpb.Chunk{Data: make([]byte, min(checkpointChunkSize, source.Size-request.Offset))}
	if size, err := file.ReadAt(chunk.Data, request.Offset); size < len(chunk.Data) {
		return nil, fmt.Errorf("read checkpoint file %s at offset %d: %w", source.Name, request.Offset, err)
	}
	return chunk, nil
}

func (r *replica) closeCheckpoint(_ context.Context, request *ringpb.Checkpoint) (*ringpb.Empty, error) {
	r.checkpoints.mutex.Lock()
	if closed := r.checkpoints.byID[request.Id]; closed != nil {
		closed.files = nil
	}
	r.checkpoints.mutex.Unlock()
	r.removeCheckpointFiles(request.Id)
	return &ringpb.Empty{}, nil
}

// expireCheckpoints removes idle checkpoints, and returns the log index after which the others need every entry.
func (r *replica) expireCheckpoints() (logIndex uint64) {
	logIndex = math.MaxUint64
	var expiredIDs []uint64
	r.checkpoints.mutex.Lock()
	for checkpointID, existing := range r.checkpoints.byID {
		if time.Since(existing.lastUseTime) < checkpointIdleTimeout {
			logIndex = min(logIndex, existing.logIndex)
		} else {
			delete(r.checkpoints.byID, checkpointID)
			expiredIDs = append(expiredIDs, checkpointID)
		}
	}
	r.checkpoints.mutex.Unlock()
	for _, checkpointID := range expiredIDs {
		r.removeCheckpointFiles(checkpointID)
	}
	return logIndex
}

func (r *replica) removeCheckpointFiles(checkpointID uint64) {
	if err := r.config.FS.RemoveAll(r.getCheckpointPath(checkpointID)); err != nil {
		r.config.Logger.Warn("ring checkpoint stays until the next restart", "error", err)
	}
}
