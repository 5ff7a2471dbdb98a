package ring_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

// splitRandomly puts each address on one of two or three sides, or on none. Some splits cut only one direction.
func (f *fixture) splitRandomly(random *rand.Rand, addresses []string) {
	sideCount, sides, isOneWay := 2+random.IntN(2), map[string]int{}, random.IntN(3) == 0
	bridgeProbability := []float64{0, 0.2, 0.9}[random.IntN(3)]
	for _, address := range addresses {
		if isMember := slices.Contains(f.GetAddresses(), address); isMember || random.Float64() >= bridgeProbability {
			sides[address] = 1 + random.IntN(sideCount)
		}
	}
	for from, fromSide := range sides {
		for to, toSide := range sides {
			if fromSide < toSide || fromSide > toSide && !isOneWay {
				f.Network.SetReachable(from, to, false)
			}
		}
	}
}

func TestRandomPartitionsKeepStandbyReadsLinearizable(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithRing(t, ringtest.Options{MemberCount: []int{3, 5, 5, 7}[seed%4], WitnessCount: 1 + int(seed%5)}, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 1))
				f.Network.SetConditions(simnet.Conditions{MaximumDelay: 10 * time.Millisecond, LossProbability: 0.002 * float64(seed%3/2)})
				addresses := slices.Concat(f.GetAddresses(), f.listWitnessNames())
				var history registerHistory
				var callers sync.WaitGroup
				ctx, stopCallers := context.WithCancel(f.t.Context())
				defer callers.Wait()
				defer stopCallers()
				for i := range 6 {
					client, run := f.NewClient(nil), history.runLeasedReader
					if addresses = append(addresses, fmt.Sprint("ring-client", i+2)); i%2 == 0 {
						run = history.runClient
					}
					callers.Go(func() { run(ctx, client, f.identity) })
				}
				standbyCount := 0
				for range 6 {
					f.waitUntilInSync(len(f.Members), len(f.Witnesses))
					for range 3 {
						f.Network.Heal()
						f.splitRandomly(random, addresses)
						member, witness := f.Members[random.IntN(len(f.Members))], f.Witnesses[random.IntN(len(f.Witnesses))]
						switch random.IntN(4) {
						case 0:
							member.Kill()
							member.Start()
						case 1:
							witness.Kill()
							witness.Start()
						}
						time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
						status, _ := f.client.GetStatus(ctx)
						if slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool { return member.IsStandby }) {
							standbyCount++
						}
					}
					f.repairEverything()
				}
				stopCallers()
				callers.Wait()
				f.waitUntilHealthy(len(f.Members))
				_, err := history.readVersion(f.newContext(), f.client, f.identity)
				require.NoError(f.t, err)
				require.True(f.t, history.isLinearizable())
				f.t.Logf("%d operations; %d of 18 partitions had a standby", len(history.operations), standbyCount)
			})
		})
	}
}
