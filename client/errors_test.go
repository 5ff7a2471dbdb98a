package client_test

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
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
