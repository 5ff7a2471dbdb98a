package ring_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

var trialCount = flag.Int("ring.availability-trials", 2, "number of failures of each kind in TestWriteAvailability")

// TestWriteAvailability silences one random member, together with each witness with some probability. Writes must resume
// exactly if half of the witnesses are left. It prints the figures of journal/witnesses.md.
func TestWriteAvailability(t *testing.T) {
	const faultDuration = 3 * time.Second
	for _, testCase := range []struct {
		witnessCount       int
		failureProbability float64
	}{{0, 0}, {witness.MaxCount, 0}, {witness.MaxCount, 0.1}, {witness.MaxCount, 0.3}, {witness.MaxCount, 0.5}, {witness.MaxCount, 0.7}} {
		t.Run(fmt.Sprintf("%d witnesses, of which %g fail", testCase.witnessCount, testCase.failureProbability), func(t *testing.T) {
			runWithRing(t, ringtest.Options{MemberCount: 5, WitnessCount: testCase.witnessCount}, func(f *fixture) {
				random, blockedCount, totalPause := rand.New(rand.NewPCG(1, 2)), 0, time.Duration(0)
				for range *trialCount {
					f.waitUntilHealthy(5)
					f.waitUntilInSync(min(5, testCase.witnessCount), testCase.witnessCount)
					failedCount := 0
					for _, name := range f.listWitnessNames() {
						if random.Float64() < testCase.failureProbability {
							f.separate([]string{name}, f.GetAddresses())
							failedCount++
						}
					}
					f.isolate(f.Members[random.IntN(5)].Name)
					ctx, cancel := context.WithTimeout(f.t.Context(), faultDuration)
					var err error
					if pause := measureDuration(func() { _, err = f.client.Commit(ctx, newSwap(id.NewIdentity(), 0, 1)) }); err == nil {
						totalPause += pause
					} else {
						blockedCount++
					}
					cancel()
					require.Equal(f.t, failedCount > testCase.witnessCount/2, err != nil, "%d witnesses failed: %v", failedCount, err)
					f.Network.Heal()
				}
				f.t.Logf("%d of %d failures blocked writes; the others paused them for %v on average",
					blockedCount, *trialCount, totalPause/time.Duration(max(1, *trialCount-blockedCount)))
			})
		})
	}
}
