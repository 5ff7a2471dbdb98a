package control_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestLoopOfMappedSavesKeepsOnlyItsFirstRefusedBytes(t *testing.T) {
	const saveCount = 12
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`mkdir $A/show; : >$A/show/cache; pumalo quota set /show 100KiB`)
	sh.WithVariable("SCRIPT", `
import contextlib, mmap, os, sys
for size in range(1 << 20, (1 << 20) + int(sys.argv[1])):
    descriptor = os.open(os.environ["A"] + "/show/cache", os.O_RDWR)
    os.ftruncate(descriptor, size)
    with mmap.mmap(descriptor, size) as mapping, contextlib.suppress(OSError):
        mapping[:] = os.urandom(size)
        mapping.flush()
    with contextlib.suppress(OSError): os.close(descriptor)
`).AssertOutput(fmt.Sprint(`python3 -c "$SCRIPT" `, saveCount, `; stat -c %s $A/show/cache`), "0")

	var conflicts []client.Conflict
	peer := cluster.Connect("peer1")
	require.Eventually(t, func() bool { // A slow upload continues in the background.
		conflicts, _ = peer.ListConflicts(t.Context())
		return len(conflicts) >= saveCount
	}, time.Minute, 100*time.Millisecond)
	keptCount := 0
	for _, conflict := range conflicts {
		if conflict.VersionID != (client.VersionID{}) {
			keptCount++
		}
	}
	require.Positive(t, keptCount)
	require.LessOrEqual(t, keptCount, 8)
	testenv.ExpectFailure(t, "quota-drops-a-looping-mappers-bytes", time.Minute, func(context.Context) error {
		if keptCount < len(conflicts) {
			return fmt.Errorf("%d of %d conflicts have their bytes", keptCount, len(conflicts))
		}
		return nil
	})
}
