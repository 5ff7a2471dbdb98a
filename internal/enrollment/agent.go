package enrollment

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// maxBootstrapDelay spreads out the peers that start together while no ring member answers.
	maxBootstrapDelay = 5 * time.Second

	// checkInRetryInterval follows a check-in that reached no member.
	checkInRetryInterval = 5 * time.Second
)

// Agent checks a peer in with the ring members. It is safe for concurrent use.
type Agent struct {
	identity         *Identity
	transport        rpc.Transport
	getRingAddresses func() []string
	// offlineBootstrapTime is when the peer may form an overlay without any member's permission.
	offlineBootstrapTime time.Time

	mu struct {
		sync.Mutex
		seedAddresses []string
		lastErr       error
	}
}

// NewAgent returns an Agent that has not checked in yet.
func NewAgent(identity *Identity, transport rpc.Transport, getRingAddresses func() []string) *Agent {
	return &Agent{identity: identity, transport: transport, getRingAddresses: getRingAddresses,
		offlineBootstrapTime: time.Now().Add(rand.N(maxBootstrapDelay))}
}

// CheckIn fetches revocations and seeds, and a new certificate if one is due. It fails only if no member answers.
func (a *Agent) CheckIn(ctx context.Context, isInOverlay bool) error {
	_, err := a.exchange(ctx, &enrollmentpb.CheckInRequest{IsInOverlay: isInOverlay})
	return err
}

// RequestBootstrap reports whether this peer, none of whose seeds answered, may form a new overlay.
// It also refreshes the seeds.
func (a *Agent) RequestBootstrap(ctx context.Context) bool {
	mayBootstrap, err := a.exchange(ctx, &enrollmentpb.CheckInRequest{IsRequestingBootstrap: true})
	return mayBootstrap || err != nil && time.Now().After(a.offlineBootstrapTime)
}

// Run checks in periodically, as a member of the overlay, until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	for {
		interval := checkInInterval
		if a.CheckIn(ctx, true) != nil {
			interval = checkInRetryInterval
		}
		select {
		case <-time.After(interval - rand.N(interval/4)):
		case <-ctx.Done():
			return
		}
	}
}

// GetSeedAddresses returns the addresses of the peers that the last successful check-in named.
func (a *Agent) GetSeedAddresses() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mu.seedAddresses
}

// exchange asks the members in the same order on every peer, so that all peers meet at one member, until one of
// them has current revocations.
func (a *Agent) exchange(ctx context.Context, request *enrollmentpb.CheckInRequest) (mayBootstrap bool, err error) {
	request.Address = a.transport.Address()
	var seedAddresses []string
	hasResponse := false
	for _, address := range slices.Sorted(slices.Values(a.getRingAddresses())) {
		var response enrollmentpb.CheckInResponse
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		callErr := a.transport.Call(callContext, address, checkInMethod, request, &response)
		cancel()
		if callErr != nil {
			err = errors.Join(err, callErr)
			continue
		}
		a.identity.update(response.RevokedKeys, response.RenewedCertificate)
		hasResponse, request.IsRequestingBootstrap = true, false // only the first member that answers decides
		mayBootstrap = mayBootstrap || response.MayBootstrap
		seedAddresses = append(seedAddresses, response.SeedAddresses...)
		if response.IsCurrent {
			break
		}
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if hasResponse {
		a.mu.seedAddresses, err = seedAddresses, nil
	} else if a.mu.lastErr == nil && ctx.Err() == nil {
		a.identity.Logger.Warn("no ring member answers", "error", err)
	}
	a.mu.lastErr = err
	return mayBootstrap, err
}
