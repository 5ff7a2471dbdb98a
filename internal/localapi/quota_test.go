package localapi_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestBatchStopsUploadingAtAQuotaThatAnotherPeerHasSet(t *testing.T) {
	const limitBytes, chunkBytes, chunkCount = 1 << 20, 1 << 20, 16
	cluster := startCluster(t)
	require.NoError(t, cluster.connect(1, ana).Mkdir(t.Context(), "/shot", 0o755))
	require.NoError(t, cluster.Namespaces[0].Policy.Update(t.Context(), func(_ *policy.Table, edit *policy.Edit) error {
		edit.StartAccounting()
		edit.SetQuota(id.RootIdentity, &policypb.Quota{Directory: id.RootIdentity[:], Path: []byte("/"), LimitBytes: limitBytes})
		return nil
	}))
	policy.WaitForPeers(t.Context())

	connection, err := rpc.DialLocal(t.Context(), cluster.listen(1, ana))
	require.NoError(t, err)
	defer connection.Close()
	var opened localapipb.OpenBatchResponse
	require.NoError(t, connection.Call(t.Context(), localapipb.OpenBatchMethod, &localapipb.OpenBatchRequest{Path: []byte("/shot"), Entries: []*localapipb.TransferEntry{
		{Mode: syscall.S_IFDIR | 0o755}, {Depth: 1, Name: []byte("frame"), Mode: syscall.S_IFREG | 0o644, Size: chunkCount * chunkBytes},
	}}, &opened))
	for index := int64(0); index < chunkCount && err == nil; index++ {
		chunk := &localapipb.FileChunk{EntryIndex: 1, Offset: index * chunkBytes, Data: bytes.Repeat([]byte{byte(1 + index)}, chunkBytes), IsLast: index == chunkCount-1}
		err = connection.Call(t.Context(), localapipb.WriteBatchMethod, &localapipb.WriteBatchRequest{Handle: opened.Handle, Chunks: []*localapipb.FileChunk{chunk}}, &localapipb.Empty{})
	}
	require.ErrorIs(t, err, errkind.QuotaExceeded)
}
