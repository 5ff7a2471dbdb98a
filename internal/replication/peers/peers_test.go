package peers

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestTableEvictsOnlyPeersThatAreNotInUse(t *testing.T) {
	endpoint := simnet.New(1).NewEndpoint("self", rpc.RolePeer)
	node := overlay.New(overlay.Config{Transport: endpoint})
	defer node.Close()
	table := NewTable(t.Context(), endpoint, node, false)
	inUse := table.GetPeer(overlay.Contact{Name: "in use"})
	for index := range 5 * retainedPeerCount {
		table.GetPeer(overlay.Contact{Name: fmt.Sprint(index)})
	}
	require.Eventually(t, func() bool {
		runtime.GC()
		entryCount := 0
		for range table.byContact.Range {
			entryCount++
		}
		return entryCount == retainedPeerCount+2
	}, time.Minute, 10*time.Millisecond)
	require.Same(t, inUse, table.GetPeer(overlay.Contact{Name: "in use"}))
	require.Same(t, table.Self, table.GetPeer(node.Self()))
}
