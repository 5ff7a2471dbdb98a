package gc

import (
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
)

const testEpochLimit = 5

// sweeper drives the holder's half of the protocol on one peer.
type sweeper struct {
	*Collector
	t *testing.T
}

// identifiedRing has the methods that a holder calls.
type identifiedRing struct {
	pointer.Ring
	ringID uint64
}

func (r identifiedRing) GetRingID() uint64 { return r.ringID }

func (identifiedRing) GetEpoch() id.Epoch { return math.MaxUint32 }

func newSweeper(t *testing.T) *sweeper {
	peer := replicationtest.Start(t, replicationtest.Options{PeerCount: 1}).Peers[0]
	return &sweeper{New(Config{Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service, Archive: archivetest.Attach(t, peer, nil).Service, Store: peer.Store, FS: peer.FS, MarkPath: "mark",
		Ring: identifiedRing{ringID: 1}}), t}
}

func (s *sweeper) putBlock(text string, epoch id.Epoch) id.Hash {
	hash := id.HashBlock([]byte(text))
	require.NoError(s.t, s.config.Store.Put(s.t.Context(), []blockstore.Block{{Hash: hash, Data: []byte(text), Epoch: epoch}}))
	return hash
}

func (s *sweeper) beginCycle(cycle uint64) (session uint64) {
	payload, err := (&gcpb.BeginRequest{AppliesEpochHolds: true, Cycle: cycle, EpochLimit: testEpochLimit}).MarshalVT()
	require.NoError(s.t, err)
	var response gcpb.BeginResponse
	require.NoError(s.t, response.UnmarshalVT(s.handleBegin(s.t.Context(), payload)))
	return response.Subscription.Session
}

func (s *sweeper) addMarks(session uint64, fingerprints ...uint64) {
	_, err := s.handleAddMarks(s.t.Context(), nil, &gcpb.AddMarksRequest{Session: session, Fingerprints: fingerprints})
	require.NoError(s.t, err)
}

func (s *sweeper) sweepStore(session uint64) (remaining []id.Hash, err error) {
	_, err = s.handleSweep(s.t.Context(), nil, &gcpb.SweepRequest{Session: session, EpochLimit: testEpochLimit})
	for entry := range s.config.Store.All() {
		remaining = append(remaining, entry.Hash)
	}
	return remaining, err
}

func TestSweepDeletesOnlyOldUnmarkedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSweeper(t)
		marked, garbage, recent := s.putBlock("marked", 0), s.putBlock("garbage", testEpochLimit-1), s.putBlock("recent", testEpochLimit)
		s.putBlock("restamped", 0)
		session := s.beginCycle(1)
		s.addMarks(session, getFingerprint(marked))
		require.Equal(t, session, s.beginCycle(1), "a repeated multicast keeps the session")
		restamped := s.putBlock("restamped", testEpochLimit)
		remaining, err := s.sweepStore(session)
		require.NoError(t, err)
		require.ElementsMatch(t, []id.Hash{marked, recent, restamped}, remaining)

		restarted := New(s.config)
		require.True(t, restarted.isGarbageByLastMark(blockstore.Entry{Hash: garbage}))
		require.False(t, restarted.isGarbageByLastMark(blockstore.Entry{Hash: garbage, Epoch: testEpochLimit}))
		require.False(t, restarted.isGarbageByLastMark(blockstore.Entry{Hash: marked}))

		restarted.config.Ring = identifiedRing{ringID: 2}
		require.False(t, restarted.isGarbageByLastMark(blockstore.Entry{Hash: garbage}), "the ring was restored after the mark")
	})
}

func TestPeerThatLostMarksDoesNotSweep(t *testing.T) {
	for name, loseMarks := range map[string]func(*sweeper){
		"restart":       func(s *sweeper) { s.Collector = New(s.config) },
		"another cycle": func(s *sweeper) { s.beginCycle(2) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSweeper(t)
				marked := s.putBlock("marked", 0)
				session := s.beginCycle(1)
				s.addMarks(session, getFingerprint(marked))
				loseMarks(s)
				s.beginCycle(1) // a delayed duplicate
				remaining, err := s.sweepStore(session)
				require.ErrorIs(t, err, errkind.Expired)
				require.Equal(t, []id.Hash{marked}, remaining)
			})
		})
	}
}

func TestBucketWithTooManyMarksIsDroppedAndNotSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSweeper(t)
		marked := s.putBlock("marked", 0)
		session := s.beginCycle(1)
		for serial := range uint64(10 * minMarksPerBucket) {
			s.addMarks(session, getFingerprint(marked)^(serial+1))
		}
		s.addMarks(session, getFingerprint(marked))
		require.Empty(t, s.pendingMark.buckets)
		remaining, err := s.sweepStore(session)
		require.NoError(t, err)
		require.Equal(t, []id.Hash{marked}, remaining)
	})
}

func FuzzDecodeMarkFile(f *testing.F) {
	body, err := (&gcpb.Mark{EpochLimit: 3, Buckets: map[uint32]*gcpb.Fingerprints{0: {Sorted: []uint64{1, 2}}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(body, uint64(2))
	f.Fuzz(func(t *testing.T, body []byte, number uint64) {
		data := encodeMarkFile(body)
		if mark, err := decodeMarkFile(data); err == nil {
			entry := blockstore.Entry{Epoch: id.Epoch(mark.EpochLimit)}
			binary.BigEndian.PutUint64(entry.Hash[:], number)
			require.False(t, (&Collector{bucketShift: 52}).isGarbage(mark, entry))
		}
		position := number % uint64(len(data))
		_, err := decodeMarkFile(data[:position])
		require.ErrorIs(t, err, errkind.Corrupt)
		data[position] ^= 1
		_, err = decodeMarkFile(data)
		require.ErrorIs(t, err, errkind.Corrupt)
	})
}
