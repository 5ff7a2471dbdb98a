package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProfilesAreServedOnlyToLoopback(t *testing.T) {
	handler := requireLoopback(func(http.ResponseWriter, *http.Request) {})
	for remoteAddress, expectedCode := range map[string]int{"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil), httptest.NewRecorder()
		request.RemoteAddr = remoteAddress
		handler(response, request)
		require.Equal(t, expectedCode, response.Code, remoteAddress)
	}
}
