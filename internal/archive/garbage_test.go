package archive_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestSweepRemovesEveryFragmentOfDeadBlocksAndNoOther(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(200, largeSize)
		absent, fullBytes := f.Peers[0], f.getStatus().FragmentBytes
		time.Sleep(5 * time.Second)
		f.killPeers(absent)
		time.Sleep(15 * time.Second)
		f.sweepBlocks(hashes[50:], 2)
		f.removeGarbage()
		f.waitForFragmentCount(hashes[50:], 0, 0)
		f.waitForFragmentCount(hashes[:50], 7, 0)

		f.startPeers(absent)
		f.waitForFragmentCount(hashes[50:], 0, 2*time.Minute)
		f.waitForFragmentCount(hashes[:50], 8, 0)
		time.Sleep(time.Minute)
		require.Less(t, f.getStatus().FragmentBytes, fullBytes/3)
	})
}

// The mark that declared the blocks dead stays on the encoders. Their second save must take the fragments out of its reach.
func TestBlockSavedAgainAfterItsSweepSurvivesTheLossOfItsCopies(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		blocks := f.newBlocks(50, largeSize)
		hashes := f.upload(blocks, 1)
		f.waitUntilArchived()
		f.sweepBlocks(hashes, 2)
		f.upload(blocks, 3)
		require.Positive(t, f.getStatus().UnarchivedBytes)
		f.waitUntilArchived()
		f.deleteCopies(hashes)
		f.removeGarbage()
		f.waitForWholeCopies(hashes, 2*time.Minute)
		entry, _ := f.listHolders(hashes[0])[0].Store.Stat(hashes[0])
		require.EqualValues(t, 3, entry.Epoch)
		f.waitForFragmentCount(hashes, 8, 2*time.Minute)
	})
}

func TestDelayedRemovalSparesTheFragmentsOfASecondSave(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		blocks := f.newBlocks(50, largeSize)
		hashes := f.upload(blocks, 1)
		f.waitUntilArchived()
		var mutex sync.Mutex
		var delayed []func()
		f.setIntercept("archive.Remove", func(method *rpc.Method, request rpc.Message, _ func() error) error {
			mutex.Lock()
			defer mutex.Unlock()
			delayed = append(delayed, func() {
				for _, peer := range f.Peers {
					require.NoError(t, f.Peers[0].Endpoint.Send(peer.Name, method, request))
				}
			})
			return nil
		})
		f.sweepBlocks(hashes, 2)
		f.removeGarbage()
		f.intercept.Store(nil)
		f.upload(blocks, 3)
		f.waitUntilArchived()
		require.NotEmpty(t, delayed)
		for _, send := range delayed {
			send()
		}
		time.Sleep(time.Second)
		f.waitForFragmentCount(hashes, 8, 0)
	})
}

func TestFragmentsSentDuringTheSweepAreRemovedLater(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		isSending, maySend := make(chan struct{}, 100), make(chan struct{})
		f.setIntercept("archive.Add", func(_ *rpc.Method, _ rpc.Message, call func() error) error {
			isSending <- struct{}{}
			<-maySend
			return call()
		})
		hashes := f.upload(f.newBlocks(1, largeSize), 1)
		<-isSending
		f.sweepBlocks(hashes, 2)
		f.removeGarbage()
		close(maySend)
		time.Sleep(time.Second)
		f.waitForFragmentCount(hashes, 8, 0)
		f.waitForFragmentCount(hashes, 0, time.Minute)
		require.Empty(t, f.listHolders(hashes[0]))
	})
}

func TestEncoderAdoptsTheNewerStampOfTheFragments(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		blocks := f.newBlocks(1, largeSize)
		hashes := f.upload(blocks, 3)
		f.waitUntilArchived()
		holders := f.listHolders(hashes[0])
		f.deleteCopies(hashes)
		for _, holder := range holders {
			require.NoError(t, holder.Store.Put(t.Context(), []blockstore.Block{{Hash: hashes[0], Data: blocks[0], Epoch: 1}}))
		}
		f.waitUntil("a copy with the stamp of the fragments", time.Minute, func() bool {
			return slices.ContainsFunc(holders, func(holder *testPeer) bool {
				entry, _ := holder.Store.Stat(hashes[0])
				return entry.Epoch == 3
			})
		})
		f.waitForFragmentCount(hashes, 8, 0)
	})
}
