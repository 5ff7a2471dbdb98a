package state

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const testRetention = 10 * time.Second

type testStore struct {
	*Store
	t        require.TestingT
	elapsed  time.Duration
	sequence uint64
}

func newTestStore(t require.TestingT) *testStore {
	return createTestStore(t, Config{FS: vfs.NewMem(), Directory: "/state", Logger: slog.New(slog.DiscardHandler)})
}

func createTestStore(t require.TestingT, config Config) *testStore {
	require.NoError(t, Create(config, &ringpb.Membership{}, testRetention))
	store, err := Open(config)
	require.NoError(t, err)
	return &testStore{Store: store, t: t}
}

func (s *testStore) reopen() {
	require.NoError(s.t, s.Flush(context.Background()))
	require.NoError(s.t, s.Close())
	var err error
	s.Store, err = Open(s.config)
	require.NoError(s.t, err)
}

func (s *testStore) newBatch(transactions ...*pointer.Transaction) []byte {
	s.sequence++
	batch := &ringpb.Batch{
		Session: make([]byte, ringpb.SessionSize), Sequence: s.sequence, ElapsedNanoseconds: int64(s.elapsed),
		BatchWindow: &ringpb.Window{Next: s.sequence + 1, Open: []uint64{s.sequence}},
	}
	for _, transaction := range transactions {
		batch.Transactions = append(batch.Transactions, ringpb.EncodeTransaction(transaction))
	}
	return encodeMessage(batch)
}

func (s *testStore) applyBatch(batch []byte) *ringpb.BatchResult {
	position := s.GetSummary().Applied
	position.Index++
	results, err := s.Apply(position, encodeMessage(&ringpb.Entry{UnixNano: int64(s.elapsed), ElapsedNanoseconds: int64(s.elapsed), Batches: [][]byte{batch}}))
	require.NoError(s.t, err)
	return results[0]
}

func (s *testStore) expireHistory() {
	for range 2 {
		s.elapsed += testRetention
		s.applyBatch(s.newBatch())
	}
}

func (s *testStore) scanRetained() (versions []id.Version) {
	const partitionCount = 3
	for partition := range uint32(partitionCount) {
		var cursor []byte
		for isFirst := true; isFirst || cursor != nil; isFirst = false {
			packed, _, nextCursor, err := s.ScanRetained(partition, partitionCount, cursor)
			require.NoError(s.t, err)
			page, _ := ringpb.UnpackVersions(packed)
			versions, cursor = append(versions, page...), nextCursor
		}
	}
	return versions
}

// crashingDisk loses power after remainingWrites, which its user notices only at the next newConfig.
type crashingDisk struct {
	memory          *vfs.MemFS
	remainingWrites atomic.Int64
}

func (d *crashingDisk) newConfig() Config {
	d.remainingWrites.Store(0)
	countWrite := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && d.remainingWrites.Add(-1) == 0 {
			d.memory = d.memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})
	return Config{FS: errorfs.Wrap(d.memory, countWrite), Directory: "/", Logger: slog.New(slog.DiscardHandler)}
}

// historyModel keeps every state in full.
type historyModel struct {
	*testStore
	identities []id.Identity
	states     [][]id.Version  // by commit index and identity
	times      []time.Duration // by commit index
	pins       map[string]id.CommitIndex
}

func (m *historyModel) commit(transaction *pointer.Transaction) (isCommitted bool) {
	if isCommitted = len(m.applyBatch(m.newBatch(transaction)).Refusals) == 0; isCommitted {
		m.states, m.times = append(m.states, slices.Clone(m.states[len(m.states)-1])), append(m.times, m.elapsed)
	}
	return isCommitted
}

func (m *historyModel) checkAnswers(t *rapid.T) {
	horizon := m.GetSummary().Horizon
	if horizon > 0 {
		require.GreaterOrEqual(t, m.elapsed-m.times[horizon], testRetention, "index %d expired early", horizon-1)
	}
	retained := map[id.Version]bool{}
	for i, expected := range m.states {
		index := id.CommitIndex(i)
		packed, err := m.ReadAt(index, m.identities)
		if index < horizon && (index == 0 || !slices.Contains(slices.Collect(maps.Values(m.pins)), index)) {
			require.ErrorIs(t, err, errkind.Expired)
			continue
		}
		require.NoError(t, err)
		pointers, _ := ringpb.UnpackPointers(packed)
		for j, version := range expected {
			require.Equal(t, version, pointers[j].Version, "identity %d at index %d", j, index)
			retained[version] = true
		}
	}
	delete(retained, id.Version{})
	require.ElementsMatch(t, slices.Collect(maps.Keys(retained)), m.scanRetained())

	var listed []id.Version
	for _, identity := range m.identities {
		packed, err := m.ReadHistory(identity, id.CommitIndex(len(m.states)-1), len(m.states))
		require.NoError(t, err)
		history, _ := ringpb.UnpackPointers(packed)
		for i, entry := range history {
			remainder, err := m.ReadHistory(identity, entry.Index-1, len(m.states))
			require.NoError(t, err)
			require.Equal(t, string(packed[(i+1)*ringpb.PointerSize:]), string(remainder), "history before index %d", entry.Index)
			listed = append(listed, entry.Version)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(retained)), slices.DeleteFunc(listed, id.Version.IsZero))
}

func TestHistoryAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk := &crashingDisk{memory: vfs.NewCrashableMem()}
		m := &historyModel{
			testStore: createTestStore(t, disk.newConfig()), identities: []id.Identity{{}, {15: 1}, getPartitionRange(0, 1).end.identity},
			states: [][]id.Version{make([]id.Version, 3)}, times: []time.Duration{0}, pins: map[string]id.CommitIndex{},
		}
		defer func() { require.NoError(t, m.Close()) }()
		t.Repeat(map[string]func(*rapid.T){
			"swap": func(t *rapid.T) {
				i := rapid.IntRange(0, len(m.identities)-1).Draw(t, "identity")
				next := rapid.SampledFrom([]id.Version{{1, byte(len(m.states)), byte(len(m.states) >> 8)}, {}}).Draw(t, "version")
				require.True(t, m.commit(&pointer.Transaction{Swaps: []pointer.Swap{{Identity: m.identities[i], Expected: m.states[len(m.states)-1][i], New: next}}}))
				m.states[len(m.states)-1][i] = next
			},
			"pin": func(t *rapid.T) {
				key, index := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "key"), id.CommitIndex(rapid.IntRange(0, len(m.states)-1).Draw(t, "index"))
				if m.commit(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: key, ExpectedRevision: pointer.AnyRevision, PinnedIndex: index}}}) {
					m.pins[key] = index
				}
			},
			"tick": func(t *rapid.T) {
				m.elapsed += time.Duration(rapid.IntRange(1, 8).Draw(t, "seconds")) * time.Second
				m.applyBatch(m.newBatch())
			},
			"prune": func(t *rapid.T) {
				_, err := m.Prune(t.Context())
				require.NoError(t, err)
				if rapid.Bool().Draw(t, "shouldReopen") {
					m.reopen()
				}
			},
			"crashDuringPrune": func(t *rapid.T) {
				require.NoError(t, m.Flush(t.Context()))
				disk.remainingWrites.Store(rapid.Int64Range(1, 40).Draw(t, "writeCount"))
				_, err := m.Prune(t.Context())
				require.NoError(t, errors.Join(err, m.Close()))
				m.Store, err = Open(disk.newConfig())
				require.NoError(t, err)
			},
			"": m.checkAnswers,
		})
	})
}

func TestLongHistoryIsPagedLoadedAndPruned(t *testing.T) {
	const versionCount = 2*scanPageRows + 100
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	var transactions []*pointer.Transaction
	var version id.Version
	for i := range versionCount {
		next := id.Version{1, byte(i), byte(i >> 8), byte(i >> 16)}
		transactions, version = append(transactions, &pointer.Transaction{Swaps: []pointer.Swap{{Expected: version, New: next}}}), next
	}
	s.applyBatch(s.newBatch(append(transactions, &pointer.Transaction{Swaps: []pointer.Swap{{Expected: version}, {Identity: id.Identity{15: 1}, New: id.Version{2}}}})...))
	s.reopen()
	require.Equal(t, versionCount+1, len(s.scanRetained()))
	require.Equal(t, 2, s.CountPointers())

	s.expireHistory()
	rowCount, err := s.Prune(t.Context())
	require.NoError(t, err)
	require.Equal(t, versionCount+1, rowCount)
	require.Equal(t, 1, s.CountPointers())
}

func TestRepeatedBatchIsNeverAppliedTwice(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	batch := s.newBatch(&pointer.Transaction{})
	first := s.applyBatch(batch)
	s.reopen()
	require.Equal(t, encodeMessage(first), encodeMessage(s.applyBatch(batch)))

	s.applyBatch(s.newBatch())
	require.Nil(t, s.applyBatch(batch), "after its release")
	s.elapsed += 2 * time.Duration(sessionLifetime)
	require.Nil(t, s.applyBatch(batch), "after its session expired")
	require.Empty(t, s.sessions)
	require.EqualValues(t, 1, s.GetSummary().CommitIndex)
}

func FuzzApply(f *testing.F) {
	s := newTestStore(f)
	f.Cleanup(func() { require.NoError(f, s.Close()) })
	f.Add(s.newBatch(&pointer.Transaction{
		Swaps: []pointer.Swap{{New: id.Version{1}}}, Conditions: []pointer.Condition{{}}, Operations: []pointer.Operation{{}},
		RecordWrites: []pointer.RecordWrite{{Key: "key", PinnedVersions: []id.Version{{1}}, TimeToLive: 1}},
	}))
	f.Fuzz(func(t *testing.T, encodedBatch []byte) {
		if batch, err := ringpb.DecodeBatch(encodedBatch); err == nil { // the leader's check before it proposes
			s.t = t
			previousIndex := s.GetSummary().CommitIndex
			s.applyBatch(encodedBatch)
			require.LessOrEqual(t, int(s.GetSummary().CommitIndex-previousIndex), len(batch.Transactions))
		}
	})
}
