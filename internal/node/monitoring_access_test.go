package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetricsAreRefusedToOtherLoginAccounts(t *testing.T) {
	otherUID := os.Geteuid() + firstLoginUID
	for _, test := range []struct {
		path         string
		uid          int
		lookupErr    error
		expectedCode int
	}{
		{"/metrics", 0, nil, http.StatusOK},
		{"/metrics", firstLoginUID - 1, nil, http.StatusOK},
		{"/metrics", os.Geteuid(), nil, http.StatusOK},
		{"/metrics", otherUID, nil, http.StatusForbidden},
		{"/metrics", 0, os.ErrNotExist, http.StatusForbidden},
		{"/debug/pprof/", otherUID, nil, http.StatusForbidden},
		{ReadyPath, otherUID, nil, http.StatusOK},
	} {
		handler := requireSystemAccount(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
			func(*http.Request) (int, error) { return test.uid, test.lookupErr })
		response := httptest.NewRecorder()
		handler(response, httptest.NewRequest(http.MethodGet, test.path, nil))
		require.Equal(t, test.expectedCode, response.Code, "%+v", test)
	}
}

func TestClientUIDIsKnownOnlyWhileItsSocketIsOpen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, listener.Addr())
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/metrics", nil)
	request.RemoteAddr = connection.LocalAddr().String()
	uid, err := findClientUID(request)
	require.NoError(t, err)
	require.Equal(t, os.Geteuid(), uid)

	require.NoError(t, connection.Close())
	_, err = findClientUID(request)
	require.ErrorContains(t, err, "no open socket")
}
