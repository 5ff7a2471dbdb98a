package client_test

import (
	"context"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestMissingSocketIsNotAMissingFile(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "peer.sock")
	server, err := rpc.ServeLocal(socketPath, new(rpc.Mux))
	require.NoError(t, err)
	peer, err := client.Dial(t.Context(), socketPath, client.WithTimeout(2*time.Second))
	require.NoError(t, err)
	defer peer.Close()
	require.NoError(t, server.Close())

	_, err = peer.Stat(t.Context(), "/file")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestEarlierPeerRefusesOptionsThatItWouldIgnore(t *testing.T) {
	ctx, socketPath, mux := t.Context(), filepath.Join(t.TempDir(), "peer.sock"), new(rpc.Mux)
	rpc.Handle(mux, localapipb.OpenBatchMethod, func(context.Context, *rpc.Caller, *localapipb.OpenBatchRequest) (*localapipb.OpenBatchResponse, error) {
		return nil, errkind.NoSpace
	})
	server, err := rpc.ServeLocal(socketPath, mux)
	require.NoError(t, err)
	defer server.Close()
	peer, err := client.Dial(ctx, socketPath)
	require.NoError(t, err)
	defer peer.Close()

	_, err = peer.Publish(ctx, t.TempDir(), "/shot", client.PublishOptions{})
	require.ErrorIs(t, err, errkind.NoSpace)
	_, messageErr := peer.Publish(ctx, t.TempDir(), "/shot", client.PublishOptions{Message: "new camera"})
	_, dryRunErr := peer.Import(ctx, t.TempDir(), "/shot", client.TransferOptions{DryRun: true})
	_, deleteErr := peer.Import(ctx, t.TempDir(), "/shot", client.TransferOptions{Delete: true})
	_, expiryErr := peer.CreatePathSnapshot(ctx, "review", "/", client.SnapshotOptions{TimeToLive: time.Hour})
	for _, err := range []error{messageErr, dryRunErr, deleteErr, expiryErr} {
		require.ErrorContains(t, err, "the peer runs an earlier release")
		require.NotErrorIs(t, err, client.ErrUnavailable)
	}
}
