package archive_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/testenv"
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

// storeUnarchivedBlock stores one block in an active archive, and waits until its holders probe each other.
func (f *fixture) storeUnarchivedBlock() []id.Hash {
	f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
	hashes := f.upload(f.newBlocks(1, largeSize), 1)
	time.Sleep(2 * time.Second)
	return hashes
}

func (f *fixture) setRoundTripTime(roundTripTime time.Duration) {
	for _, peer := range f.Peers {
		peer.Endpoint.SetDelay(roundTripTime / 4)
	}
}

// TestFullLinksSendNoFragments delays all messages, as the queues of full links do. Only the first late probes may start a survey.
func TestFullLinksSendNoFragments(t *testing.T) {
	for _, roundTripTime := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(roundTripTime.String(), func(t *testing.T) {
			runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
				hashes := f.storeUnarchivedBlock()
				f.setRoundTripTime(roundTripTime)
				time.Sleep(5 * time.Second)
				surveyBytes := f.getSentBytes("archive.Survey")
				time.Sleep(20 * time.Second)
				_, fragmentCount := f.countFragments(hashes...)
				require.Zero(t, fragmentCount)
				require.Equal(t, surveyBytes, f.getSentBytes("archive.Survey"))
			})
		})
	}
}

// TestGrowingQueuesStartNoUrgentRound lets the round trip time grow by 1.2 s in each second, so that answers arrive about 450 ms apart.
func TestGrowingQueuesStartNoUrgentRound(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
		f.storeUnarchivedBlock()
		f.setRoundTripTime(400 * time.Millisecond)
		time.Sleep(2 * time.Second)
		surveyBytes := f.getSentBytes("archive.Survey")
		for roundTripTime := 400 * time.Millisecond; roundTripTime < 2800*time.Millisecond; roundTripTime += 12 * time.Millisecond {
			f.setRoundTripTime(roundTripTime)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, surveyBytes, f.getSentBytes("archive.Survey"))
	})
}

// TestHolderFailureAfterLateProbesIsDetectedInTime silences a holder at several times after probes have become late. Its
// blocks must be archived within the probe's interval and timeout, and the few milliseconds of one round.
func TestHolderFailureAfterLateProbesIsDetectedInTime(t *testing.T) {
	for failureDelay := time.Duration(0); failureDelay <= 1500*time.Millisecond; failureDelay += 125 * time.Millisecond {
		t.Run(failureDelay.String(), func(t *testing.T) {
			runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
				hashes := f.storeUnarchivedBlock()
				f.setRoundTripTime(600 * time.Millisecond)
				time.Sleep(failureDelay)
				f.setRoundTripTime(0)
				f.listHolders(hashes[0])[0].Endpoint.SetIsolated(true)
				// Messages that are in flight arrive for another 300 ms.
				time.Sleep(300*time.Millisecond + 1050*time.Millisecond)
				fragmentCount, _ := f.countFragments(hashes...)
				// A round also skips the partners that are only late.
				require.GreaterOrEqual(t, fragmentCount, fragment.ChooseCode(6).GetWriteQuorum())
			})
		})
	}
}

// TestOnlyAnswersOfAllSilentPartnersCancelAnUrgentRound has a holder that encodes nothing, and that answers each probe 100 ms
// after the timeout, during the round's survey. Then it fails, or another holder does.
func TestOnlyAnswersOfAllSilentPartnersCancelAnUrgentRound(t *testing.T) {
	for failingIndex, name := range []string{"the slow holder fails", "another holder fails"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
				hashes := f.storeUnarchivedBlock()
				holders := f.listHolders(hashes[0])
				slowID := holders[0].Overlay.Self().ID
				var hasSlowHolderFailed atomic.Bool
				f.intercept.Store(new(interceptor(func(method *rpc.Method, request rpc.Message, call func() error) error {
					switch survey, _ := request.(*archivepb.SurveyRequest); {
					case method.Name == "archive.Survey":
						time.Sleep(300 * time.Millisecond)
					case method.Name == "archive.Probe" && bytes.Equal(survey.Target, slowID[:]) && !hasSlowHolderFailed.Load():
						time.Sleep(600 * time.Millisecond)
						return nil
					}
					return call()
				})))
				f.archives[holders[0]].Stop()
				delete(f.archives, holders[0])
				time.Sleep(5 * time.Second)
				_, fragmentCount := f.countFragments(hashes...)
				require.Zero(t, fragmentCount)

				hasSlowHolderFailed.Store(failingIndex == 0)
				holders[failingIndex].Endpoint.SetIsolated(true)
				time.Sleep(2 * time.Second)
				fragmentCount, _ = f.countFragments(hashes...)
				require.Equal(t, 5-failingIndex, fragmentCount)
			})
		})
	}
}

// TestUrgentRoundIsRepeatedWhenOtherPartnersRecover has a holder fail while no peer reaches another, so the first rounds send nothing.
func TestUrgentRoundIsRepeatedWhenOtherPartnersRecover(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(_ *testing.T, f *fixture) {
		hashes := f.storeUnarchivedBlock()
		failedHolder := f.listHolders(hashes[0])[0]
		for _, peer := range f.Peers {
			peer.Endpoint.SetIsolated(true)
		}
		time.Sleep(1200 * time.Millisecond)
		for _, peer := range f.Peers {
			peer.Endpoint.SetIsolated(peer == failedHolder)
		}
		f.waitForFragmentCount(hashes, 5, 2*time.Second)
	})
}

func TestSurvivorsSendEachFragmentOnce(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, delay: time.Hour}, func(t *testing.T, f *fixture) {
		hashes := f.storeUnarchivedBlock()
		var sentCount atomic.Int64
		f.setIntercept("archive.Add", func(_ *rpc.Method, request rpc.Message, call func() error) error {
			sentCount.Add(int64(len(request.(*archivepb.AddRequest).Additions[0].Fragments)))
			time.Sleep(600 * time.Millisecond) // as a backlog takes, so that the two rounds overlap
			return call()
		})
		f.killPeers(f.listHolders(hashes[0])[0])
		f.waitForFragmentCount(hashes, 5, 2*time.Second)
		testenv.ExpectFailure(t, "both-survivors-archive-the-same-blocks", time.Second, func(context.Context) error {
			if count := sentCount.Load(); count > 5 {
				return fmt.Errorf("the survivors sent %d fragments, expected 5", count)
			}
			return nil
		})
	})
}
