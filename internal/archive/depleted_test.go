package archive_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
)

// The code of 12 peers has 5 parity fragments.
func TestOnlyBlocksWithoutHalfOfTheirParityAreRepairedAtTheFullRate(t *testing.T) {
	for damagedCount, isDepleted := range map[int]bool{2: false, 3: true} {
		t.Run(fmt.Sprint(damagedCount, " damaged holders"), func(t *testing.T) {
			runWithFixture(t, options{peerCount: 12}, func(t *testing.T, f *fixture) {
				hashes := f.archiveBlocks(400, 256<<10)
				time.Sleep(5 * time.Second) // the holders sync
				for _, peer := range f.Peers[:damagedCount] {
					for _, path := range archivetest.ListSegments(t, peer.FS) {
						archivetest.DamageFile(t, peer.FS, path, func(data []byte) {
							for offset := 100; offset < len(data); offset += 1000 {
								data[offset] ^= 1
							}
						})
					}
					_, _, err := f.archives[peer].VerifyFragments(t.Context())
					require.NoError(t, err)
				}
				const sampleInterval = 50 * time.Millisecond
				var maxSampleBytes uint64
				previousBytes := make([]uint64, len(f.Peers))
				for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += sampleInterval {
					for index, peer := range f.Peers {
						sentBytes := peer.Endpoint.GetTrafficByMethod()["archive.Add"].SentBytes
						if elapsed > 0 {
							maxSampleBytes = max(maxSampleBytes, sentBytes-previousBytes[index])
						}
						previousBytes[index] = sentBytes
					}
					time.Sleep(sampleInterval)
				}
				f.waitForFragmentCount(hashes, 12, time.Minute)
				// At the background rate, a sample has at most one request, which is a batch of 4 MiB divided among the holders.
				t.Logf("%d bytes in %s", maxSampleBytes, sampleInterval)
				require.Equal(t, isDepleted, maxSampleBytes > 3<<20)
			})
		})
	}
}
