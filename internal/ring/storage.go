package ring

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/raftlog"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/state"
)

// errNoState means that the member must download the state from another one.
var errNoState = errors.New("the data directory holds no usable ring state")

// storage is a member's open state, log and high-water mark, consistent with each other.
type storage struct {
	store    *state.Store
	log      *raftlog.Log
	markFile markFile
}

func newStateConfig(config Config, directory *dataDirectory, name string) state.Config {
	return state.Config{FS: config.FS, Directory: directory.getPath(name), Logger: config.Logger}
}

// openStorage sets a damaged log or state aside. Without a log it continues with an empty one that is marked as
// damaged; without a state it fails with errNoState. spool, which may be nil, continues a state that was just received.
func openStorage(config Config, directory *dataDirectory, spool *logSpool, onFailure, onOpenWait func(error)) (*storage, error) {
	if err := directory.installReceivedState(); err != nil {
		return nil, err
	}
	if !directory.contains(stateDirectory) {
		return nil, errNoState
	}
	log, err := openLog(config, directory)
	if err != nil {
		return nil, err
	}
	store, err := openState(config, directory, log, spool, onFailure, onOpenWait)
	if isDamage(err) {
		if err = quarantine(config, directory, stateDirectory, err); err == nil {
			err = errNoState
		}
	}
	if err != nil {
		return nil, err
	}
	s := &storage{store: store, log: log}
	if s.markFile, err = openMarkFile(config); err == nil {
		err = s.alignLog(config.Name)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// openLog replaces a damaged log by an empty one.
func openLog(config Config, directory *dataDirectory) (*raftlog.Log, error) {
	log, err := raftlog.Open(config.FS, directory.getPath(logDirectory))
	if isDamage(err) {
		if err = quarantine(config, directory, logDirectory, err); err == nil {
			log, err = raftlog.Open(config.FS, directory.getPath(logDirectory))
		}
	}
	return log, err
}

func openState(config Config, directory *dataDirectory, log *raftlog.Log, spool *logSpool, onFailure, onOpenWait func(error)) (*state.Store, error) {
	stateConfig := newStateConfig(config, directory, stateDirectory)
	stateConfig.OnFailure, stateConfig.OnOpenWait = onFailure, onOpenWait
	store, err := state.Open(stateConfig)
	if err != nil {
		return nil, err
	}
	if err := spool.applyTo(store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	firstIndex, _ := log.Entries.FirstIndex()
	appliedIndex, membership := store.GetSummary().Applied.Index, store.GetMembership()
	isSameRing := log.GetState().ClusterID == membership.ClusterId
	if isSameRing && appliedIndex+1 < firstIndex {
		err = errkind.Corrupt.Errorf("the state ends at entry %d, but the log starts at entry %d", appliedIndex, firstIndex)
	} else if !isSameRing && membership.FindByName(config.Name) == nil {
		err = errkind.Corrupt.Errorf("the state has no member named %q", config.Name)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func quarantine(config Config, directory *dataDirectory, name string, cause error) error {
	config.Logger.Error("ring data is damaged and will be fetched from other members", "moved_to", directory.getPath(name+damagedSuffix), "error", cause)
	return directory.replace(name, name+damagedSuffix)
}

// alignLog makes the log continue after the state's last entry, if it does not.
func (s *storage) alignLog(name string) error {
	applied, membership, logState := s.store.GetSummary().Applied, s.store.GetMembership(), s.log.GetState()
	self := membership.FindByName(name) // nil after its removal
	if logState.ClusterID != membership.ClusterId || self != nil && self.Id != logState.MemberID {
		logState = raftlog.State{ClusterID: membership.ClusterId, MemberID: self.GetId(), IsDamaged: true}
	} else if containsPosition(s.log, applied) {
		return nil
	}
	if logState.Term < applied.Term {
		logState.Term, logState.Vote = applied.Term, raft.None
	}
	logState.Commit = applied.Index
	return s.log.Reset(applied, logState)
}

// verifyWithMark reports whether highWater covers this member. If the log has lost data, it fences the member.
func (s *storage) verifyWithMark(highWater mark) (isVerified bool, err error) {
	stored := newMark(s.log)
	if !highWater.describes(stored) || !highWater.isAheadOf(stored) {
		return highWater.describes(stored), nil
	}
	logState := s.log.GetState()
	logState.Fence = logState.Fence.Merge(recovery.Fence{Term: highWater.Term, Floor: highWater.Last})
	logState.IsDamaged = true
	if logState.Term < highWater.Term {
		logState.Term, logState.Vote = highWater.Term, highWater.Vote
	}
	return true, s.log.Append(nil, logState)
}

func (s *storage) close() error {
	return errors.Join(s.store.Close(), s.log.Close(), s.markFile.close())
}

func containsPosition(log *raftlog.Log, position recovery.Position) bool {
	term, err := log.Entries.Term(position.Index)
	return err == nil && term == position.Term
}

func getPosition(entry *raftpb.Entry) recovery.Position {
	return recovery.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// raftStorage presents a storage to the Raft library.
type raftStorage struct {
	*raft.MemoryStorage
	storage *storage
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	logState, membership := s.storage.log.GetState(), s.storage.store.GetMembership()
	commit := max(logState.Commit, s.storage.store.GetSummary().Applied.Index)
	configuration := &raftpb.ConfState{Voters: membership.ListVoters()}
	for _, member := range membership.Members {
		if member.IsLearner {
			configuration.Learners = append(configuration.Learners, member.Id)
		}
	}
	return &raftpb.HardState{Term: &logState.Term, Vote: &logState.Vote, Commit: &commit}, configuration, nil
}

// Snapshot returns only the position at which the log starts. A follower that is behind it downloads a checkpoint.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, _ := s.FirstIndex()
	term, err := s.Term(firstIndex - 1)
	if err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(firstIndex - 1), Term: &term}}, nil
}
