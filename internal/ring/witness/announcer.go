package witness

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	announceInterval = time.Minute
	announceTimeout  = 5 * time.Second
	// firstRetryDelay doubles while a member does not answer.
	firstRetryDelay = 500 * time.Millisecond

	withdrawalTimeout = 2 * time.Second
)

// Candidacy describes a peer to the members that select witnesses.
type Candidacy struct {
	Zone             string
	IsAlwaysOn       func() bool
	GetRingAddresses func() []string
}

// RunAnnouncements tells every member periodically that this peer can be a witness, until ctx ends.
func (s *Service) RunAnnouncements(ctx context.Context, candidacy Candidacy) {
	for retryDelay := firstRetryDelay; ; retryDelay = min(2*retryDelay, announceInterval) {
		self := &ringpb.Participant{Name: s.name, Address: s.transport.Address(), Zone: candidacy.Zone, IsAlwaysOn: candidacy.IsAlwaysOn()}
		var hasFailed atomic.Bool
		goroutine.RunInParallel(candidacy.GetRingAddresses(), func(address string) {
			ctx, cancel := context.WithTimeout(ctx, announceTimeout)
			defer cancel()
			if s.transport.Call(ctx, address, ringpb.MethodAnnounceWitness, self, &ringpb.Empty{}) != nil {
				hasFailed.Store(true)
			}
		})
		delay := announceInterval
		if hasFailed.Load() {
			delay = retryDelay
		}
		if !goroutine.Sleep(ctx, goroutine.AddJitter(delay)) {
			return
		}
	}
}

// Withdraw has the leader replace this witness before its peer stops, so that no commit ever waits for it.
func (s *Service) Withdraw(ringAddresses []string) {
	s.hasWithdrawn.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalTimeout)
	defer cancel()
	goroutine.RunInParallel(ringAddresses, func(address string) {
		if s.transport.Call(ctx, address, ringpb.MethodWithdrawWitness, &ringpb.Participant{Name: s.name}, &ringpb.Empty{}) == nil {
			cancel() // Only the leader succeeds.
		}
	})
}
