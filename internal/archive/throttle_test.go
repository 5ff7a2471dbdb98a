package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
)

func TestEncodingYieldsToEndlessLoadAndFinishes(t *testing.T) {
	runWithFixture(t, options{peerCount: 10}, func(t *testing.T, f *fixture) {
		const sampleInterval, samplesPerWindow = 100 * time.Millisecond, 20
		maxWindowBytes := make(chan uint64, 1)
		maxWindowBytes <- 0
		for _, peer := range f.Peers {
			go func() {
				for samples := make([]uint64, samplesPerWindow); goroutine.Sleep(t.Context(), sampleInterval); samples = samples[1:] {
					peer.Service.GetThrottle().RecordForeground(4 << 20)
					samples = append(samples, peer.Endpoint.GetTrafficByMethod()["archive.Add"].SentBytes)
					maxWindowBytes <- max(<-maxWindowBytes, samples[samplesPerWindow]-samples[0])
				}
			}()
		}
		f.archiveBlocks(300, 256<<10)
		sentBytes := <-maxWindowBytes
		maxWindowBytes <- sentBytes
		// In 2 s the throttle admits 6.25 MiB, which a batch of 4 MiB may precede. The archive's own limit admits 12.5 MiB.
		require.Less(t, float64(sentBytes)/(1<<20), 6.25+4)
		require.Positive(t, sentBytes)
	})
}
