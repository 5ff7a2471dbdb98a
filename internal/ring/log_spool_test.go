package ring_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
)

func TestMemberCatchesUpAfterALoadThatOutlastsTheLog(t *testing.T) {
	var isLoading atomic.Bool
	var loadEnded chan struct{}
	delayLoad := func(member *ringtest.Member, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if member.Name == "ring2" && operation.Kind == errorfs.OpLock && strings.Contains(operation.Path, "state") {
				isLoading.Store(true)
				<-loadEnded
			}
			return nil
		}))
	}
	runWithRing(t, ringtest.Options{MemberCount: 1, WrapFS: delayLoad}, func(f *fixture) {
		loadEnded = make(chan struct{})
		f.incrementCounter()
		joiner := f.AddMember()
		joiner.Start()
		for !isLoading.Load() {
			time.Sleep(time.Second)
		}
		time.Sleep(70 * time.Second) // after which an idle checkpoint holds no log
		value := make([]byte, 4<<20)
		for range 90 { // more than the log keeps for a lagging member
			f.mustCommit(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: "large", Value: value, ExpectedRevision: pointer.AnyRevision}}})
			f.incrementCounter()
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		close(loadEnded)
		f.waitUntilHealthy(2)
		f.incrementCounter()
		downloads := joiner.Endpoint.GetTrafficByMethod()[ringpb.MethodReadCheckpoint.Name]
		require.Less(f.t, int(downloads.ReceivedBytes), len(value), "it has downloaded a state with the record")
	})
}
