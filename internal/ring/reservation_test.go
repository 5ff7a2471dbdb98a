package ring_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/testenv"
)

// attemptUpdate reads the fixture's identity and a record, and after buildDuration replaces one of them.
func (f *fixture) attemptUpdate(ctx context.Context, client *ringclient.Client, isRecord bool, buildDuration time.Duration) error {
	pointers, _, err := client.Read(ctx, []id.Identity{f.identity})
	if err != nil {
		return err
	}
	records, err := client.ReadRecords(ctx, []string{"contended"})
	if err != nil {
		return err
	}
	time.Sleep(buildDuration)
	transaction := &pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: "contended", ExpectedRevision: records[0].Revision}}}
	if !isRecord {
		next := id.Version(id.HashBlock(pointers[0].Version[:]))
		transaction = &pointer.Transaction{Swaps: []pointer.Swap{{Identity: f.identity, Expected: pointers[0].Version, New: next}}}
	}
	_, err = client.Commit(ctx, transaction)
	return err
}

func (f *fixture) updateWithRetries(ctx context.Context, client *ringclient.Client, isRecord bool, buildDuration time.Duration) (attemptCount int, err error) {
	ctx, retries := pointer.WithRetries(ctx)
	defer retries.End()
	for attemptCount = 1; ; attemptCount++ {
		if err = f.attemptUpdate(ctx, client, isRecord, buildDuration); errkind.Of(err) != errkind.Stale {
			return attemptCount, err
		}
	}
}

// startFastWriters updates through each of clients without pause, until the returned function is called.
func (f *fixture) startFastWriters(isRecord bool, clients ...*ringclient.Client) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for _, client := range clients {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := f.updateWithRetries(ctx, client, isRecord, 5*time.Millisecond); ctx.Err() == nil {
					assert.NoError(f.t, err)
				}
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestSlowWriterCommitsBesideFastOnes(t *testing.T) {
	for _, isRecord := range []bool{false, true} {
		for _, buildDuration := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint("record ", isRecord, " ", buildDuration), func(t *testing.T) {
				runWithRing(t, ringtest.Options{}, func(f *fixture) {
					// Three of them fill the slow writer's own queue of batches.
					defer f.startFastWriters(isRecord, f.NewClient(nil), f.client, f.client, f.client)()
					for range 2 {
						attemptCount, err := f.updateWithRetries(f.newContext(), f.client, isRecord, buildDuration)
						require.NoError(f.t, err)
						require.LessOrEqual(f.t, attemptCount, 8)
					}
				})
			})
		}
	}
}

func TestWriterWithAttemptsOfSixSecondsCommitsBesideFastOnes(t *testing.T) {
	t.Parallel()
	var err error
	synctest.Test(t, func(t *testing.T) {
		cluster := ringtest.Start(t, ringtest.Options{})
		f := &fixture{Cluster: cluster, t: t, client: cluster.NewClient(nil), identity: id.NewIdentity()}
		defer f.startFastWriters(false, f.NewClient(nil))()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.updateWithRetries(ctx, f.client, false, 6*time.Second)
	})
	testenv.ExpectFailure(t, "long-publish-starves", time.Minute, func(context.Context) error { return err })
}

func TestAbandonedReservationEnds(t *testing.T) {
	for isEnded, maxDelay := range map[bool]time.Duration{true: 10 * time.Millisecond, false: time.Second} {
		t.Run(fmt.Sprint("ended ", isEnded), func(t *testing.T) {
			runWithRing(t, ringtest.Options{}, func(f *fixture) {
				f.incrementCounter()
				ctx, retries := pointer.WithRetries(f.newContext())
				for !retries.HasReservation() {
					time.Sleep(50 * time.Millisecond)
					_, err := f.client.Commit(ctx, newSwap(f.identity, 0, 99))
					require.ErrorIs(f.t, err, errkind.Stale)
				}
				require.Less(f.t, measureDuration(func() { f.mustCommit(newSwap(id.NewIdentity(), 0, 1)) }), 10*time.Millisecond)
				if isEnded {
					retries.End()
				}
				require.Less(f.t, measureDuration(func() { f.incrementCounter() }), maxDelay)
			})
		})
	}
}
