package ring_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/testenv"
)

// The models have a round trip of 3 ms and syncs of 1 ms, on the fake clock and without a cost for CPU time. See
// journal/slow-members.md and journal/ring-overload.md.

var (
	modelClientCount = flag.Int("commits.clients", 0, "run TestCommitModel and TestOverloadModel with this many clients")
	modelRate        = flag.Float64("commits.rate", 30_000, "the commits a second that they offer")
	modelPacketRate  = flag.Float64("commits.packets", 28_000, "the small messages a second that a member can receive, and send, in TestOverloadModel")
	modelOverload    = flag.Float64("commits.overload", 3, "the factor by which TestOverloadModel raises the rates for 3 s")
	modelRecovery    = flag.Int("commits.recovery", 3, "the seconds for which TestOverloadModel continues after that")
	modelFault       = flag.String("commits.fault", "none", "what happens to the leader 2 s into TestOverloadModel: none, kill or isolate")
)

func runModel(t *testing.T, run func(*fixture)) {
	if *modelClientCount == 0 {
		testenv.SkipOptional(t, "the model needs -commits.clients")
	}
	runWithModelRing(t, run)
}

func runWithModelRing(t *testing.T, run func(*fixture)) {
	options := ringtest.Options{MemberCount: 5, WitnessCount: 15, WrapFS: newSyncDelay(func(*ringtest.Member) time.Duration { return time.Millisecond })}
	runWithRing(t, options, func(f *fixture) {
		f.Network.SetConditions(simnet.Conditions{MinimumDelay: 1500 * time.Microsecond, MaximumDelay: 1500 * time.Microsecond})
		f.waitUntilAllInSync()
		time.Sleep(2 * time.Second)
		run(f)
	})
}

// TestCommitModel prints the latency of commits beside members that pause.
func TestCommitModel(t *testing.T) {
	for name, selectPaused := range map[string]func(*fixture) []*ringtest.Member{
		"none":            func(*fixture) []*ringtest.Member { return nil },
		"leader":          func(f *fixture) []*ringtest.Member { return []*ringtest.Member{f.waitForLeader()} },
		"one follower":    func(f *fixture) []*ringtest.Member { return f.listFollowers()[:1] },
		"three followers": func(f *fixture) []*ringtest.Member { return f.listFollowers()[:3] },
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(f *fixture) {
				defer startPauses(f, selectPaused(f)...)()
				offerCalls(f, *modelClientCount, *modelRate, 0, []float64{1, 1, 1, 1})
			})
		})
	}
}

// TestOverloadModel prints the rates and latencies before, during and after more calls than the members can receive.
func TestOverloadModel(t *testing.T) {
	runModel(t, func(f *fixture) {
		limitMessageRates(f, *modelPacketRate)
		leader := f.waitForLeader()
		injectFault, isKnown := map[string]func(){"none": func() {}, "kill": leader.Kill, "isolate": func() { leader.Endpoint.SetIsolated(true) }}[*modelFault]
		require.True(f.t, isKnown, "-commits.fault is %q", *modelFault)
		time.AfterFunc(2*time.Second, injectFault)
		rateFactors := slices.Concat([]float64{1}, slices.Repeat([]float64{*modelOverload}, 3), slices.Repeat([]float64{1}, *modelRecovery))
		offerCalls(f, *modelClientCount, *modelRate, 0.3, rateFactors)
		for _, member := range f.Members {
			f.t.Logf("%s sent these messages: %v", member.Name, countMessagesByMethod(member.Endpoint))
		}
	})
}

// limitMessageRates lets each member receive, and send, messageRate small messages a second. A message costs as much as 4,000 bytes.
func limitMessageRates(f *fixture, messageRate float64) {
	const messageCost = 4000
	f.Network.SetSizeHook(func(encoded []byte) int { return len(encoded) + messageCost })
	f.Network.EnableLinkRates(simnet.RateOptions{Resolution: 250 * time.Microsecond})
	for _, member := range f.Members {
		member.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: messageRate * messageCost, DownlinkBytesPerSecond: messageRate * messageCost})
	}
	f.t.Cleanup(func() {
		for _, member := range f.Members {
			member.Kill()
		}
		time.Sleep(time.Minute) // The links deliver their last messages.
	})
}

// offerCalls runs an open loop of commitRate commits a second, and readShare reads for each, for one second at each of rateFactors.
// It prints and returns the latencies of the calls that end in each second.
func offerCalls(f *fixture, clientCount int, commitRate, readShare float64, rateFactors []float64) (commitLatencies, readLatencies map[int][]time.Duration) {
	clients := make([]*ringclient.Client, clientCount)
	for index := range clients {
		clients[index] = f.NewClient(nil)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var mutex sync.Mutex
	var calls sync.WaitGroup
	commitLatencies, readLatencies = map[int][]time.Duration{}, map[int][]time.Duration{}
	startTime := time.Now()
	startCall := func(latencies map[int][]time.Duration, call func(*ringclient.Client) error) {
		calls.Go(func() {
			latency := measureDuration(func() {
				err := call(clients[rand.N(len(clients))])
				assert.True(f.t, err == nil || ctx.Err() != nil, "%v", err)
			})
			mutex.Lock()
			defer mutex.Unlock()
			second := int(time.Since(startTime).Seconds())
			latencies[second] = append(latencies[second], latency)
		})
	}
	const step = 250 * time.Microsecond
	for dueCount := 0.0; int(time.Since(startTime).Seconds()) < len(rateFactors); time.Sleep(step) {
		for dueCount += step.Seconds() * commitRate * rateFactors[int(time.Since(startTime).Seconds())]; dueCount >= 1; dueCount-- {
			startCall(commitLatencies, func(client *ringclient.Client) error {
				_, err := client.Commit(ctx, newSwap(id.NewIdentity(), 0, 1))
				return err
			})
			if rand.Float64() < readShare {
				startCall(readLatencies, func(client *ringclient.Client) error {
					_, _, err := client.Read(ctx, []id.Identity{f.identity})
					return err
				})
			}
		}
	}
	cancel()
	calls.Wait()
	for second := range rateFactors {
		f.t.Logf("second %d: commits %s; reads %s", second, describeLatencies(commitLatencies[second]), describeLatencies(readLatencies[second]))
	}
	return commitLatencies, readLatencies
}

func countMessagesByMethod(endpoint *simnet.Endpoint) map[string]uint64 {
	counts := map[string]uint64{}
	for method, traffic := range endpoint.GetTrafficByMethod() {
		if traffic.SentMessages >= 200 {
			counts[method] = traffic.SentMessages
		}
	}
	return counts
}

func describeLatencies(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "0"
	}
	slices.Sort(latencies)
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("%d, p50 %v, p99 %v", len(latencies), latencies[len(latencies)/2].Round(precision), latencies[len(latencies)*99/100].Round(precision))
}
