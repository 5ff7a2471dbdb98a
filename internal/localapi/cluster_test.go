package localapi_test

import (
	"context"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/localapi"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/rpc"
)

// testCluster is an in-memory cluster whose peers are reached through real sockets.
type testCluster struct {
	*namespacetest.Cluster
	t                     *testing.T
	sourceRecordDirectory string
}

func startCluster(t *testing.T) testCluster {
	t.Parallel()
	return testCluster{namespacetest.Start(t, namespacetest.Options{PeerCount: 4}), t, t.TempDir()}
}

// fixedUserRegistry gives every request the credentials of user, so that the tests need no privileges.
type fixedUserRegistry struct {
	*rpc.Mux
	user rpc.Caller
}

func (r fixedUserRegistry) Register(method *rpc.Method, handler rpc.Handler) {
	r.Mux.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		user := r.user
		user.Role, user.Disconnected = caller.Role, caller.Disconnected
		return handler(ctx, &user, request)
	})
}

// listen returns a socket on which the peer treats every caller as user.
func (c testCluster) listen(peerIndex int, user rpc.Caller) (socketPath string) {
	namespace, methods := c.Namespaces[peerIndex], new(rpc.Mux)
	config := localapi.Config{Namespace: namespace, ResolveWhen: history.New(history.Config{Namespace: namespace}).ResolveWhen}
	config.SourceRecordDirectory = filepath.Join(c.sourceRecordDirectory, strconv.Itoa(peerIndex))
	api := localapi.Register(fixedUserRegistry{methods, user}, config)
	socketPath = filepath.Join(c.t.TempDir(), "peer.sock")
	socket, err := rpc.ServeLocal(socketPath, methods)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		assert.NoError(c.t, socket.Close())
		assert.NoError(c.t, api.Close())
	})
	return socketPath
}

func (c testCluster) connect(peerIndex int, user rpc.Caller) *client.Client {
	peer, err := client.Dial(c.t.Context(), c.listen(peerIndex, user), client.WithTimeout(2*time.Minute))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, peer.Close()) })
	return peer
}
