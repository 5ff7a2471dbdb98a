package localapi_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localapi"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestCanceledOpensLeaveNoHandle(t *testing.T) {
	cluster := startCluster(t)
	peer := cluster.connect(0, ana)
	putText(t, peer, "/texture", strings.Repeat("x", 1<<20), client.PutOptions{})
	for attempt := range 20_000 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(attempt%100)*2*time.Microsecond)
		if file, err := peer.Open(ctx, "/texture"); err == nil {
			require.NoError(t, file.Close())
		}
		cancel()
	}
	var files []*client.File // A connection has 4,096 handles.
	require.Eventually(t, func() bool {
		for len(files) < 4096 {
			file, err := peer.Open(t.Context(), "/texture")
			if err != nil {
				return false
			}
			files = append(files, file)
		}
		return true
	}, 2*time.Minute, 10*time.Millisecond)
}

func TestPanicInAHandlerFailsOnlyItsRequest(t *testing.T) {
	methods, socketPath := new(rpc.Mux), filepath.Join(t.TempDir(), "peer.sock")
	localapi.Register(methods, localapi.Config{}) // Each use of the missing Namespace panics.
	socket, err := rpc.ServeLocal(socketPath, methods)
	require.NoError(t, err)
	defer socket.Close()
	peer, err := client.Dial(t.Context(), socketPath)
	require.NoError(t, err)
	defer peer.Close()
	require.ErrorContains(t, peer.Mkdir(t.Context(), "/shot", 0o755), "internal error in the peer")
}

func TestStagedBatchesOfOneUserAreBounded(t *testing.T) {
	cluster := startCluster(t)
	request := &localapipb.OpenBatchRequest{Path: []byte("/shot"), Entries: []*localapipb.TransferEntry{{Mode: syscall.S_IFDIR | 0o755}}}
	for index := range 30_000 {
		request.Entries = append(request.Entries, &localapipb.TransferEntry{Depth: 1, Name: fmt.Append(nil, index), Mode: syscall.S_IFREG | 0o644, Size: 16 << 10})
	}
	connection, err := rpc.DialLocal(t.Context(), cluster.listen(0, ana))
	require.NoError(t, err)
	defer connection.Close()
	var response localapipb.OpenBatchResponse
	for range 4 {
		require.NoError(t, connection.Call(t.Context(), localapipb.OpenBatchMethod, request, &response))
	}
	require.ErrorIs(t, connection.Call(t.Context(), localapipb.OpenBatchMethod, request, &localapipb.OpenBatchResponse{}), client.ErrOverloaded)
	require.NoError(t, connection.Call(t.Context(), localapipb.CloseMethod, &localapipb.CloseRequest{Handle: response.Handle}, &localapipb.Empty{}))
	require.NoError(t, connection.Call(t.Context(), localapipb.OpenBatchMethod, request, &response))
}
