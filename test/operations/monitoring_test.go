package operations

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestAlertsAndManualNameExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3, Mounts: 1})
	cluster.WaitForFormatLevel()
	_, err := cluster.Connect("peer1").SetQuota(t.Context(), "/", 1<<30)
	require.NoError(t, err)
	var exposition strings.Builder
	peerAddress := cluster.GetNode("peer1").MetricsAddress
	for _, location := range []string{cluster.GetNode("ring1").MetricsAddress + "/metrics", peerAddress + "/metrics", peerAddress + "/metrics/cluster"} {
		response, err := http.Get("http://" + location)
		require.NoError(t, err)
		_, err = io.Copy(&exposition, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.Contains(t, exposition.String(), "\npumalo_cluster_peers 3\n")
	for _, path := range []string{"../../packaging/prometheus/alerts.yml", "../../docs/administration.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`pumalo_[a-z_]+`).FindAllString(string(text), -1) {
			require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(exposition.String()), "%s names %s, which no node exports", path, name)
		}
	}
}

func TestNodeNotifiesTheServiceManager(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	socketName := "@" + filepath.Base(filepath.Dir(cluster.Directory))
	manager, err := net.ListenPacket("unixgram", socketName)
	require.NoError(t, err)
	defer manager.Close()
	cluster.Environment = []string{"NOTIFY_SOCKET=" + socketName}
	cluster.Restart("ring1")
	require.NoError(t, manager.SetDeadline(time.Now().Add(testcluster.Timeout)))
	for message, buffer := "", make([]byte, 256); !strings.HasSuffix(message, "\nREADY=1"); {
		size, _, err := manager.ReadFrom(buffer)
		require.NoError(t, err)
		message = string(buffer[:size])
	}
}
