package localapi

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/rpc"
)

// fixedSpaceNode reports byteCount as every figure of space.
type fixedSpaceNode struct {
	Node
	byteCount int64
}

func (n fixedSpaceNode) GetStoredBytes() int64 { return n.byteCount }

func (n fixedSpaceNode) GetStatus(context.Context) (*health.Report, error) {
	return &health.Report{Storage: newStorage(n.byteCount, n.byteCount)}, nil
}

func newStorage(usedBytes, freeBytes int64) health.Storage {
	return health.Storage{UsedBytes: usedBytes, FreeBytes: freeBytes, UnarchivedBytes: usedBytes,
		Archive: health.Archive{FragmentBytes: usedBytes}, Peers: []health.Peer{{UsedBytes: usedBytes, FreeBytes: freeBytes}}}
}

func TestOnlyAnAdministratorGetsExactSpace(t *testing.T) {
	const byteCount = 5<<30 + 12345
	server := &Server{Config: Config{Node: fixedSpaceNode{byteCount: byteCount}}}
	for uid, expected := range map[int]health.Storage{
		os.Geteuid():     newStorage(byteCount, byteCount),
		os.Geteuid() + 1: newStorage(6<<30, 5<<30),
	} {
		caller := &rpc.Caller{UID: uint32(uid)}
		response, err := server.handleGetStatus(t.Context(), caller, nil)
		require.NoError(t, err)
		var report health.Report
		require.NoError(t, json.Unmarshal(response.ReportJson, &report))
		require.Equal(t, expected, report.Storage)
		usage, err := server.handleGetStoreUsage(t.Context(), caller, nil)
		require.NoError(t, err)
		require.Equal(t, expected.UsedBytes, usage.StoredBytes)
	}
}
