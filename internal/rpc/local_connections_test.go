package rpc

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneUserCannotTakeEveryLocalConnection(t *testing.T) {
	file, err := os.Open(os.DevNull)
	require.NoError(t, err)
	connection, err := file.SyscallConn()
	require.NoError(t, err)
	var connections userConnections
	for range maxConnectionsPerUser {
		require.NoError(t, connections.admitConnection(1, connection))
	}
	require.ErrorContains(t, connections.admitConnection(1, connection), "limit")
	require.NoError(t, connections.admitConnection(2, connection))
	require.NoError(t, file.Close())
	require.NoError(t, connections.admitConnection(1, connection))
}
