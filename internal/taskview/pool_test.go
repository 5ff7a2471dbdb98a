package taskview

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanBlocksNoStartAndEndsNoLaterUse(t *testing.T) {
	var p pool
	copied, restarted := &view{id: "0:1", isInUse: true}, &view{id: "0:2", isInUse: true}
	devices := make(chan map[string]bool)
	p.mu.Lock()
	p.startScanLocked([]*view{copied, restarted}, func() map[string]bool { return <-devices })
	scanned := copied.scanned
	p.mu.Unlock()

	p.mu.Lock()
	restarted.scanned = nil // as addTaskLocked does
	p.mu.Unlock()
	devices <- map[string]bool{"0:1": true}
	<-scanned
	require.Equal(t, []bool{true, true, true, false}, []bool{copied.isInUse, copied.hasCopy, restarted.isInUse, restarted.hasCopy})
}
