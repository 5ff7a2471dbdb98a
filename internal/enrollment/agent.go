package enrollment

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// maxBootstrapDelay spreads out the peers that start together while no ring member answers.
	maxBootstrapDelay = 5 * time.Second

	// checkInRetryInterval follows a check-in that reached no member with current revocations.
	checkInRetryInterval = 5 * time.Second

	// firstLevelInterval, which doubles each time, separates the check-ins while the format level is not the highest. A
	// new cluster reaches that within seconds of its start.
	firstLevelInterval = 250 * time.Millisecond
)

// Agent checks a peer in with the ring members. It is safe for concurrent use.
type Agent struct {
	identity         *Identity
	transport        rpc.Transport
	ring             pointer.Ring
	getRingAddresses func() []string
	// offlineBootstrapTime is when the peer may form an overlay without any member's permission.
	offlineBootstrapTime time.Time

	// RequireBucketBits sets these.
	bucketBits uint32
	onMismatch func(error)
	// storageless is nil on a peer with storage.
	storageless *StoragelessSettings

	mu struct {
		sync.Mutex
		seedAddresses []string
		hasFailed     bool // the last check-in reached no member
	}
}

// NewAgent returns an Agent that has not checked in yet.
func NewAgent(identity *Identity, transport rpc.Transport, ring pointer.Ring, getRingAddresses func() []string) *Agent {
	return &Agent{identity: identity, transport: transport, ring: ring, getRingAddresses: getRingAddresses,
		offlineBootstrapTime: time.Now().Add(rand.N(maxBootstrapDelay))}
}

// RequireBucketBits makes each check-in call onMismatch if a majority of the members has other bucket bits. One
// misconfigured member therefore stops no peer. It also calls it if another running peer has the same key. Call it before
// the first check-in.
func (a *Agent) RequireBucketBits(bucketBits int, onMismatch func(error)) {
	a.bucketBits, a.onMismatch = uint32(bucketBits), onMismatch
}

// StoragelessSettings describe a peer without storage.
type StoragelessSettings struct {
	// Lifetime is how long the peer may be absent. Zero selects DefaultStoragelessLifetime.
	Lifetime time.Duration
	Zone     string
}

// SetStorageless makes this a peer without storage. If its certificate has expired and no member answers, a check-in calls
// the onMismatch of RequireBucketBits. Call it before the first check-in.
func (a *Agent) SetStorageless(settings *StoragelessSettings) { a.storageless = settings }

// FindSeeds checks in before the peer joins the overlay. If no member answers, it logs that and finds none.
func (a *Agent) FindSeeds(ctx context.Context) {
	a.checkIn(ctx, &enrollmentpb.CheckInRequest{}, a.listSortedAddresses(), func(response *enrollmentpb.CheckInResponse) bool {
		return response.IsCurrent && len(response.SeedAddresses) > 0
	})
}

// RequestBootstrap reports whether this peer, none of whose seeds answered, may form a new overlay. All peers ask the
// members in the same order, and the first that answers decides. It also refreshes the seeds.
func (a *Agent) RequestBootstrap(ctx context.Context) bool {
	mayBootstrap := time.Now().After(a.offlineBootstrapTime)
	a.checkIn(ctx, &enrollmentpb.CheckInRequest{IsRequestingBootstrap: true}, a.listSortedAddresses(), func(response *enrollmentpb.CheckInResponse) bool {
		mayBootstrap = response.MayBootstrap
		return true
	})
	return mayBootstrap && a.storageless == nil
}

// Run checks in periodically, as a node of the overlay, until ctx ends. The first check-in goes to every member and each
// later one to a random member, so that any member that survives an outage can name seeds.
func (a *Agent) Run(ctx context.Context) {
	for isFirst, levelInterval := true, firstLevelInterval; ; isFirst = false {
		addresses, interval := a.listSortedAddresses(), checkInRetryInterval
		if !isFirst {
			rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		}
		var lastResponse *enrollmentpb.CheckInResponse
		a.checkIn(ctx, &enrollmentpb.CheckInRequest{IsInOverlay: true}, addresses, func(response *enrollmentpb.CheckInResponse) bool {
			lastResponse = response
			if response.IsCurrent {
				interval = checkInInterval
			}
			return response.IsCurrent && !isFirst
		})
		if lastResponse != nil && repeatRevocations(ctx, a.ring, a.identity.Credentials.ListRevokedKeys(), lastResponse.RevokedKeys) != nil {
			interval = checkInRetryInterval
		}
		if a.identity.Credentials.GetFormatLevel() < pki.MaxFormatLevel && levelInterval < interval {
			interval, levelInterval = levelInterval, 2*levelInterval
		}
		if a.storageless != nil && a.storageless.Lifetime != 0 {
			interval = min(interval, a.storageless.Lifetime/renewalDivisor/2)
		}
		if !goroutine.Sleep(ctx, interval-rand.N(interval/4)) {
			return
		}
	}
}

// GetSeedAddresses returns the addresses of the peers that a ring member named last.
func (a *Agent) GetSeedAddresses() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mu.seedAddresses
}

func (a *Agent) listSortedAddresses() []string {
	return slices.Sorted(slices.Values(a.getRingAddresses()))
}

// checkIn sends request to addresses in turn, and applies each response, until isSufficient accepts one.
func (a *Agent) checkIn(ctx context.Context, request *enrollmentpb.CheckInRequest, addresses []string, isSufficient func(*enrollmentpb.CheckInResponse) bool) {
	request.Address, request.FormatLevel = a.transport.Address(), pki.MaxFormatLevel
	request.IsEncryptionRequired = a.identity.Credentials.IsEncryptionRequired()
	if a.storageless != nil {
		request.IsStorageless, request.LifetimeSeconds = true, uint32(a.storageless.Lifetime.Seconds())
		request.ExpiryUnixSeconds = a.identity.Credentials.GetExpiry().Unix()
	}
	var seedAddresses []string
	var failures []error
	mismatchCounts := map[uint32]int{} // by the members' bucket bits
	for _, address := range addresses {
		var response enrollmentpb.CheckInResponse
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := a.transport.Call(callContext, address, checkInMethod, request, &response)
		cancel()
		if errkind.Of(err) == errkind.Exists && a.onMismatch != nil {
			a.onMismatch(err)
			return
		} else if err != nil {
			failures = append(failures, err)
			continue
		}
		a.identity.update(response.RevokedKeys, response.RenewedCertificate)
		a.identity.raiseFormatLevel(response.FormatLevel)
		if response.IsEncryptionRequired {
			a.identity.RequireEncryption()
		}
		seedAddresses = append(seedAddresses, response.SeedAddresses...)
		if bits := response.BucketBits; bits != 0 && a.bucketBits != 0 && bits != a.bucketBits {
			if mismatchCounts[bits]++; mismatchCounts[bits] > len(addresses)/2 {
				a.onMismatch(errkind.Invalid.Errorf("cluster.bucket_bits is %d in this peer's configuration, and %d on a majority of the ring members; "+
					"the number is fixed when a cluster is created", a.bucketBits, bits))
				return
			}
		} else if isSufficient(&response) {
			break
		}
	}

	hasFailed, credentials := len(failures) == len(addresses), a.identity.Credentials
	if hasFailed && ctx.Err() == nil && credentials.ForbidsStorage() && time.Now().After(credentials.GetExpiry()) {
		a.onMismatch(errkind.AccessDenied.Errorf("the enrollment of peer %s, which has no storage, expired at %s while it did not reach the ring: "+
			"run `pumalo join` again, with a current token", credentials.Name, credentials.GetExpiry().Format(time.RFC3339)))
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if len(seedAddresses) > 0 {
		a.mu.seedAddresses = seedAddresses
	}
	if hasFailed && !a.mu.hasFailed && ctx.Err() == nil {
		a.identity.Logger.Warn("no ring member answers", "error", errors.Join(failures...))
	}
	a.mu.hasFailed = hasFailed
}
