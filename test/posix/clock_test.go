package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/faulthook"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// TestMain builds the nodes with the hook that offsets their clocks.
func TestMain(m *testing.M) {
	os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags=faultinjection")
	m.Run()
}

func TestClockSkewChangesNeitherVisibilityNorRetention(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{Retention: time.Hour})
	for name, offset := range map[string]time.Duration{"peer1": 24 * time.Hour, "peer2": -24 * time.Hour} {
		peer := cluster.GetNode(name)
		require.NoError(t, faulthook.WriteSettings(peer.DataDirectory, faulthook.Settings{ClockOffset: offset}))
	}
	c.MustRun(`until touch $A/ahead $B/behind; (($(stat -c %Y $A/ahead) - $(stat -c %Y $A/behind) > 47 * 3600)); do sleep 0.1; done`)

	c.AssertOutput(`for value in 1 3; do echo $value >$A/f; cat $B/f; echo $((value + 1)) >$B/f; cat $A/f; done`, "1\n2\n3\n4")
	c.AssertOutput(`cat {$A,$B}/.pumalo/at/0s/f`, "4\n4")
	for _, name := range []string{"peer1", "peer2", "peer1", "peer2"} {
		c.WithSocket(cluster.GetNode(name).Socket).MustRun(`pumalo gc`)
	}
	uncached := c.WithSocket(cluster.GetNode("peer3").Socket)
	assert.Equal(t, []string{"4", "3", "2", "1", ""}, uncached.ReadHistory("/f"))
}
