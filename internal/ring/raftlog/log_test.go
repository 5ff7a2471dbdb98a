package raftlog

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

const testDirectory = "/log"

func newEntries(term, firstIndex uint64, count int) (entries []*raftpb.Entry) {
	for i := range uint64(count) {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + i), Data: []byte{byte(term), byte(firstIndex + i)}})
	}
	return entries
}

func mustOpen(t require.TestingT, fs vfs.FS) *Log {
	log, err := Open(fs, testDirectory)
	require.NoError(t, err)
	return log
}

func TestLogAgreesWithAModelAcrossPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		log, state := mustOpen(t, fs), State{Term: 1}
		terms := []uint64{0} // by index
		truncatedIndex := uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				firstIndex := uint64(len(terms))
				if rapid.Bool().Draw(t, "isNewTerm") {
					state.Term++
					firstIndex = rapid.Uint64Range(state.Commit+1, firstIndex).Draw(t, "firstIndex")
				}
				entries := newEntries(state.Term, firstIndex, rapid.IntRange(1, 5).Draw(t, "count"))
				terms = terms[:firstIndex]
				for range entries {
					terms = append(terms, state.Term)
				}
				state.Commit = rapid.Uint64Range(state.Commit, uint64(len(terms)-1)).Draw(t, "commit")
				require.NoError(t, log.Append(entries, state))
			},
			"truncate": func(t *rapid.T) {
				truncatedIndex = state.Commit
				require.NoError(t, log.Truncate(truncatedIndex)())
			},
			"reset": func(t *rapid.T) {
				terms = append(terms, state.Term, state.Term)
				state.Commit, truncatedIndex = uint64(len(terms)-1), uint64(len(terms)-1)
				require.NoError(t, log.Reset(recovery.Position{Term: state.Term, Index: state.Commit}, state))
			},
			"lose power": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(state.Term, 0))})
				log = mustOpen(t, fs)
			},
			"": func(t *rapid.T) {
				require.EqualValues(t, len(terms)-1, log.GetLast().Index)
				if len(terms) > 1 {
					require.Equal(t, state, log.GetState())
				}
				for index := truncatedIndex + 1; index < uint64(len(terms)); index++ {
					entries, err := log.Entries.Entries(index, index+1, math.MaxUint64)
					require.NoError(t, err)
					require.Equal(t, []byte{byte(terms[index]), byte(index)}, entries[0].Data)
				}
			},
		})
	})
}

// writeSegments returns a log of three segments with ten entries each.
func writeSegments(t require.TestingT) (*vfs.MemFS, *Log) {
	fs := vfs.NewMem()
	for i := range uint64(3) {
		require.NoError(t, mustOpen(t, fs).Append(newEntries(1, 10*i+1, 10), State{Term: 1}))
	}
	return fs, mustOpen(t, fs)
}

func TestDamageEndsTheLastSegmentAndFailsEarlierOnes(t *testing.T) {
	for number := uint64(1); number <= 3; number++ {
		fs, log := writeSegments(t)
		data, err := fs.UnsafeGetFileDataBuffer(log.getSegmentPath(number))
		require.NoError(t, err)
		data[250] ^= 1
		if log, err = Open(fs, testDirectory); number < 3 {
			require.ErrorIs(t, err, errkind.Corrupt)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 25, log.GetLast().Index)
		}
	}
}

// Whichever record of the last segment is damaged, Open either fails or returns a log whose next write is durable.
func TestWritesAfterDamageSurviveReopening(t *testing.T) {
	for _, truncationIndex := range []uint64{0, 10, 20} {
		for offset := 0; offset < 500; offset += 21 {
			fs, log := writeSegments(t)
			require.NoError(t, log.Truncate(truncationIndex)())
			data, err := fs.UnsafeGetFileDataBuffer(log.getSegmentPath(3))
			require.NoError(t, err)
			data[offset] ^= 1
			if log, err = Open(fs, testDirectory); err != nil {
				require.ErrorIs(t, err, errkind.Corrupt)
				require.EqualValues(t, 20, truncationIndex, "a segment that has a predecessor may be torn")
				continue
			}
			expectedState := State{Term: 2, Vote: 3}
			require.NoError(t, log.Append(newEntries(2, log.GetLast().Index+1, 1), expectedState))
			reopened := mustOpen(t, fs)
			require.Equal(t, log.GetLast(), reopened.GetLast(), "truncationIndex %d, offset %d", truncationIndex, offset)
			require.Equal(t, expectedState, reopened.GetState())
		}
	}
}

func TestTornFirstSegmentIsReplaced(t *testing.T) {
	fs := writeFirstSegment(t, []byte{1, 2, 3})
	require.NoError(t, mustOpen(t, fs).Append(newEntries(1, 1, 1), State{Term: 1}))
	require.EqualValues(t, 1, mustOpen(t, fs).GetLast().Index)
}

func TestTruncationRemovesFiles(t *testing.T) {
	fs, log := writeSegments(t)
	require.EqualValues(t, 10, log.FindTruncationIndex(log.GetSizeAfter(20)))
	require.NoError(t, log.Truncate(25)())
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"0000000000000003.log"}, names)
}

func writeFirstSegment(t *testing.T, data []byte) vfs.FS {
	fs := vfs.NewMem()
	file, err := fs.Create(mustOpen(t, fs).getSegmentPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	return fs
}

func TestLaterFormatIsRefused(t *testing.T) {
	_, err := Open(writeFirstSegment(t, appendStructRecord(nil, recordSegmentHeader, segmentHeader{FormatVersion: formatVersion + 1})), testDirectory)
	require.ErrorIs(t, err, errkind.Unsupported)
}

func FuzzOpen(f *testing.F) {
	f.Add(byte(recordEntry), appendEntryRecord(nil, newEntries(1, 1, 1)[0])[recordHeaderSize:], []byte{1, 2, 3})
	f.Add(byte(recordState), make([]byte, 65), []byte{})
	f.Fuzz(func(t *testing.T, recordType byte, payload, tail []byte) {
		data := appendStructRecord(nil, recordSegmentHeader, segmentHeader{FormatVersion: formatVersion})
		data = appendRecord(data, recordType, func(buffer []byte) []byte { return append(buffer, payload...) })
		if _, err := Open(writeFirstSegment(t, append(data, tail...)), testDirectory); err != nil {
			require.ErrorIs(t, err, errkind.Corrupt)
		}
	})
}

func TestInterruptedTruncationLeavesAValidLog(t *testing.T) {
	for removalCount := range 3 {
		fs := vfs.NewMem()
		// The second segment replaces entries of the first, as on a restarted former leader.
		for i, entries := range [][]*raftpb.Entry{newEntries(1, 1, 10), newEntries(2, 6, 10), newEntries(2, 16, 10)} {
			require.NoError(t, mustOpen(t, fs).Append(entries, State{Term: min(uint64(i)+1, 2)}))
		}
		remainingCount := removalCount
		log := mustOpen(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpRemove {
				return nil
			} else if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		require.Equal(t, removalCount < 2, log.Truncate(20)() != nil)
		require.EqualValues(t, 25, mustOpen(t, fs).GetLast().Index, "removalCount %d", removalCount)
	}
}

func TestDamagedSegmentAfterAGapDeletesNothing(t *testing.T) {
	fs, log := writeSegments(t)
	require.NoError(t, atomicfile.WriteUnsynced(fs, log.getSegmentPath(9), []byte("damaged")))
	_, err := Open(fs, testDirectory)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.NoError(t, fs.Remove(log.getSegmentPath(9)))
	require.EqualValues(t, 30, mustOpen(t, fs).GetLast().Index)
}

func TestDamageBeforeTheLastWriteMarksTheLog(t *testing.T) {
	for writeCount, isDamaged := range map[uint64]bool{1: false, 2: true, 9: true} {
		fs := vfs.NewMem()
		log := mustOpen(t, fs)
		for i := range writeCount {
			require.NoError(t, log.Append(newEntries(1, 10*i+1, 10), State{Term: 1}))
		}
		data, err := fs.UnsafeGetFileDataBuffer(log.getSegmentPath(1))
		require.NoError(t, err)
		data[250] ^= 1
		require.Equal(t, isDamaged, mustOpen(t, fs).GetState().IsDamaged, "writeCount %d", writeCount)
	}
}
