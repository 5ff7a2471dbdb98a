package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
)

// startLargeUpload puts more on the last peer than its memory for local copies takes.
func (f *fixture) startLargeUpload() (upload storage.Upload, hashes []id.Hash) {
	f.collectors[5].Start()
	upload = f.Namespaces[5].Tree.NewUpload()
	f.t.Cleanup(upload.Close)
	for index := range 34 {
		data := make([]byte, 1<<20)
		data[0] = byte(index)
		hash, err := upload.Put(f.t.Context(), data)
		require.NoError(f.t, err)
		hashes = append(hashes, hash)
	}
	require.NoError(f.t, upload.Wait(f.t.Context()))
	return upload, hashes
}

func TestErasureWaitsForAnAbsentUploadWithoutLocalCopies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		upload, hashes := f.startLargeUpload()
		f.storePurgedBlocks()
		time.Sleep(90 * time.Second) // The record is renewed.
		f.Isolate(5)
		require.ErrorContains(t, f.tryErasure(), f.Peers[5].Name+" is absent")
		f.collectGarbage()
		f.requireStored(hashes)

		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		f.requireErased(f.Peers)
		require.NoError(t, upload.Reconfirm(t.Context(), f.Namespaces[5].Tree.Ring.GetEpoch()))
		f.requireStored(hashes)
	})
}

func TestPeersReportAnAbsentUploadToACoordinatorOfAnEarlierRelease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		upload, _ := f.startLargeUpload()
		f.Isolate(5)
		request, err := (&gcpb.BeginRequest{Cycle: 1, EpochLimit: uint32(upload.GetEpoch()) + 1, IsErasing: true}).MarshalVT()
		require.NoError(t, err)
		result, err := f.Peers[0].Overlay.Multicast(t.Context(), "gc.Begin", request)
		require.NoError(t, err)
		require.NotEmpty(t, result.Replies)
		for _, reply := range result.Replies {
			var response gcpb.BeginResponse
			require.NoError(t, response.UnmarshalVT(reply.Payload))
			require.NotNil(t, response.OldestUploadEpoch)
			require.LessOrEqual(t, *response.OldestUploadEpoch, uint32(upload.GetEpoch()))
		}
	})
}

func TestErasureDoesNotWaitForAnEndedOrExpiredHold(t *testing.T) {
	for name, isClosed := range map[string]bool{"ended": true, "expired": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				upload, _ := f.startLargeUpload()
				f.storePurgedBlocks()
				absence := 90 * time.Second
				if isClosed {
					upload.Close()
					time.Sleep(time.Second)
					absence = 30 * time.Second
				}
				f.Isolate(5)
				time.Sleep(absence)
				f.eraseGarbage()
				f.requireErased(f.Peers[:5])
			})
		})
	}
}
