package archive_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/rpc"
)

// TestUrgentRoundIsRepeatedAfterConflicts has two fragment holders refuse four additions each, as they do when another
// sender has changed their sets.
func TestUrgentRoundIsRepeatedAfterConflicts(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
		f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
		hashes := f.upload(f.newBlocks(1, largeSize), 1)
		var mutex sync.Mutex
		conflictCounts := map[uint8]int{} // by fragment index
		f.setIntercept("archive.Add", func(_ *rpc.Method, request rpc.Message, call func() error) error {
			addition := request.(*archivepb.AddRequest).Additions[0]
			added, err := fragment.Parse(addition.Fragments[0])
			assert.NoError(t, err)
			mutex.Lock()
			if count, isSelected := conflictCounts[added.Index]; count < 4 && (isSelected || len(conflictCounts) < 2) {
				conflictCounts[added.Index]++
				addition.ExpectedDigest++
			}
			mutex.Unlock()
			return call()
		})
		f.killPeers(f.listHolders(hashes[0])[0])
		f.waitForFragmentCount(hashes, 5, 2*time.Second)
	})
}

func TestLateProbesOfASendingPartnerStartNoUrgentRound(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
		f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
		// Data arrives from the partner shortly before the timeout of 500 ms, and the answer is late.
		f.setIntercept("archive.Probe", func(_ *rpc.Method, _ rpc.Message, call func() error) error {
			time.Sleep(450 * time.Millisecond)
			if err := call(); err != nil {
				return err
			}
			time.Sleep(51 * time.Millisecond)
			return context.DeadlineExceeded
		})
		hashes := f.upload(f.newBlocks(1, largeSize), 1)
		time.Sleep(10 * time.Second)
		_, fragmentCount := f.countFragments(hashes...)
		require.Zero(t, fragmentCount)
		f.killPeers(f.listHolders(hashes[0])[0])
		f.waitForFragmentCount(hashes, 5, 2*time.Second)
	})
}
