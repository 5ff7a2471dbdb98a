package posix

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
)

// The reader may be a holder of a version, so the test makes new ones until one is unreadable.
func TestRootAttributesAreNotOutdatedWhileTheirHoldersAreUnreachable(t *testing.T) {
	options := configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(3 * time.Second) })
	options.Peers = 8
	cluster, c := startCluster(t, options)
	otherPeers := []string{"peer2", "peer3", "peer4", "peer5", "peer6", "peer7", "peer8"}
	var err error
	for directoryCount := 1; err == nil && directoryCount <= 8; directoryCount++ {
		c.MustRun(fmt.Sprintf(`until stat $A && mkdir -p $B/%d; do sleep 0.1; done`, directoryCount))
		cluster.Pause(otherPeers...)
		var status unix.Stat_t
		err = unix.Stat(c.A, &status)
		cluster.Resume(otherPeers...)
		if err != nil {
			require.ErrorIs(t, err, unix.EIO)
		} else {
			require.EqualValues(t, 2+directoryCount, status.Nlink)
		}
	}
}
