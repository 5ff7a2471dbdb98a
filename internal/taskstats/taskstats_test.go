package taskstats

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const testUID = 1000

var ownProcessID = uint32(os.Getpid())

func startRecording(t *testing.T) (*Registry, *Recording) {
	registry := new(Registry)
	recording, err := registry.StartRecording(testUID, ownProcessID)
	require.NoError(t, err)
	return registry, recording
}

func finishRead(call *Call, path string, byteCount int, duration time.Duration, blocks ...BlockRead) {
	for _, block := range blocks {
		call.AddBlock(block)
	}
	call.AddReadBytes(byteCount)
	call.Finish("read", path, duration)
}

func TestReadsAreAttributedToTheirSources(t *testing.T) {
	registry, recording := startRecording(t)
	ahead, stored, archived, cached := id.Hash{1}, id.Hash{2}, id.Hash{3}, id.Hash{4}
	registry.RecordLoad(ahead, Source{Kind: KindPeer, PeerName: "ws1"})
	registry.RecordLoad(ahead, Source{Kind: KindDiskCache})
	registry.RecordLoad(stored, Source{Kind: KindStore})
	registry.RecordLoad(archived, Source{Kind: KindArchive})
	finishRead(registry.BeginCall("view", testUID, ownProcessID), "/slow", 400, 9, BlockRead{archived, 3000, true}, BlockRead{stored, 1000, true})
	finishRead(registry.BeginCall("view", testUID, ownProcessID), "/fast", 50, 2, BlockRead{ahead, 1000, true})
	finishRead(registry.BeginFill("view"), "/predicted", 7, 100, BlockRead{cached, 1000, false})
	registry.BeginCall("view", testUID, ownProcessID).Finish("lookup", "/", 1)
	require.Equal(t, Report{
		Operations: []Row{{"read", 2, 11, 450, 0}, {"lookup", 1, 1, 0, 0}},
		Files:      []Row{{"/slow", 1, 9, 400, 0}, {"/fast", 1, 2, 50, 0}, {"/", 1, 1, 0, 0}},
		Sources: []Row{{KindArchive, 1, 9, 300, 0}, {KindDiskCache, 1, 2, 0, 0}, {kindMetadata, 1, 1, 0, 0},
			{KindStore, 0, 0, 100, 0}, {"peer ws1", 0, 0, 50, 50}, {KindMemory, 0, 0, 7, 7}},
	}, recording.BuildReport())
}

func TestOnlyTheTasksOwnCallsAreRecorded(t *testing.T) {
	registry, recording := startRecording(t)
	require.Nil(t, registry.BeginCall("view", testUID+1, ownProcessID))
	require.Nil(t, registry.BeginCall("view", testUID, uint32(os.Getppid())))
	require.Nil(t, registry.BeginFill("view"))
	registry.StopRecording(recording)
	require.False(t, registry.IsActive())
}

func TestRecordingsAreBounded(t *testing.T) {
	registry, recording := startRecording(t)
	for index := range maxOriginCount + 1 {
		registry.RecordLoad(id.Hash{byte(index), byte(index >> 8), byte(index >> 16)}, Source{Kind: KindStore})
	}
	for index := range maxFileCount + 1 {
		hash := id.Hash{byte(index), 0, 0, 1}
		registry.RecordLoad(hash, Source{Kind: KindPeer, PeerName: fmt.Sprintf("%064d", index%256)})
		finishRead(registry.BeginCall("view", testUID, ownProcessID), fmt.Sprint(strings.Repeat("\x01", 500), index), 1, time.Hour, BlockRead{hash, 1, true})
	}
	require.LessOrEqual(t, len(recording.origins), maxOriginCount)
	require.LessOrEqual(t, len(recording.files), maxFileCount)
	report := recording.BuildReport()
	require.EqualValues(t, maxFileCount+1, SumRows("", report.Sources...).ReadBytes)
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.Less(t, len(encoded), 60<<10)

	for range maxRecordingsPerUser - 1 {
		_, err = registry.StartRecording(testUID, ownProcessID)
		require.NoError(t, err)
	}
	_, err = registry.StartRecording(testUID, ownProcessID)
	require.ErrorIs(t, err, errkind.Overloaded)
	_, err = registry.StartRecording(testUID+1, ownProcessID)
	require.NoError(t, err)
}
