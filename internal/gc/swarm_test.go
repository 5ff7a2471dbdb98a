package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func (f *fixture) storeMarkedBlocks(marker string) []id.Hash {
	upload := f.tree.NewUpload()
	defer upload.Close()
	return putMarkedBlocks(f.t, upload, marker, 200)
}

func selectNotHeld(hashes []id.Hash, first, second *replicationtest.Peer) []id.Hash {
	return sliceutil.Filter(hashes, func(hash id.Hash) bool { return !first.Store.Contains(hash) && !second.Store.Contains(hash) })
}

// cachePurgedBlocks returns two peers other than the first, and purged blocks that neither stores and source has read.
func (f *fixture) cachePurgedBlocks() (source, reader *replicationtest.Peer, hashes []id.Hash) {
	stored := f.storeMarkedBlocks(purgedMarker)
	for index, first := range f.Peers[1:] {
		for _, second := range f.Peers[index+2:] {
			if notHeld := selectNotHeld(stored, first, second); len(notHeld) > len(hashes) {
				source, reader, hashes = first, second, notHeld
			}
		}
	}
	f.readBlocks(source, hashes)
	return source, reader, hashes
}

func (f *fixture) readBlocks(reader *replicationtest.Peer, hashes []id.Hash) {
	_, err := reader.Service.GetMany(f.t.Context(), hashes)
	require.NoError(f.t, err)
}

// makeSource has reader read a new block after source has requested it from every holder, which then names source.
func (f *fixture) makeSource(source, reader *replicationtest.Peer) {
	hashes := selectNotHeld(f.storeMarkedBlocks("OTHER"), source, reader)[:1]
	for _, holder := range f.Peers {
		if holder.Store.Contains(hashes[0]) {
			source.RequestAsReader(f.t, holder, hashes[0], replicationpb.ModeServe)
		}
	}
	f.readBlocks(reader, hashes)
}

func (f *fixture) countNeighborHits(reader *replicationtest.Peer) (count int) {
	families, err := reader.Metrics.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "pumalo_replication_neighbor_hits_total" {
			count = int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	return count
}

// delayNeighborResponses puts purged blocks in flight from a neighbor.
func delayNeighborResponses(f *fixture) (release func()) {
	source, reader, hashes := f.cachePurgedBlocks()
	f.makeSource(source, reader)
	previousCount := f.countNeighborHits(reader)
	f.t.Cleanup(func() { require.Greater(f.t, f.countNeighborHits(reader), previousCount) })
	return f.delayMessages(&delayRule{methodName: "replication.Fetch", target: source.Name, isResponse: true}, func() {
		reader.Service.Prefetch(sliceutil.Map(hashes, blockslice.NewWholeRequest), 0)
	})
}

func TestNeighborThatMissedAPurgeFillsNoCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source, reader, hashes := f.cachePurgedBlocks()
		f.Isolate(slices.Index(f.Peers, source))
		time.Sleep(30 * time.Second)
		f.eraseGarbage()
		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		f.makeSource(source, reader)
		f.readBlocks(reader, hashes)
		require.Positive(t, f.countNeighborHits(reader))
		require.Empty(t, sliceutil.Filter(sliceutil.Map(hashes, blockslice.NewWholeRequest), reader.Cache.Contains))
		f.requireErased(sliceutil.Filter(f.Peers, func(peer *replicationtest.Peer) bool { return peer != source }))
	})
}
