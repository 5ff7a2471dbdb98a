// Package profile lets a task fetch at once what earlier tasks fetched one name at a time.
//
// A load profile lists the names and byte ranges that tasks used after they entered a directory. It is soft state at
// the overlay roots of that directory's path. A peer that finds one loads its pointers, roots and ranges in parallel.
// That only fills the peer's caches: a profile answers no call, and no user can read one. See journal/load-profiles.md.
package profile

import (
	"context"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/profile/profilepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// copyCount is the number of keys, and so of roots, that have each profile.
	copyCount = 2
	// hedgeDelay is how long a reader waits for the first root before it also asks the second.
	hedgeDelay     = 25 * time.Millisecond
	requestTimeout = 2 * time.Second
	maxHopCount    = 8
	// maxStoredBytes bounds the profiles that a peer keeps for others.
	maxStoredBytes = 48 << 20
	// absenceLifetime is how long a peer does not ask again for a profile that it did not find.
	absenceLifetime = 3 * time.Second
	// The queries of a peer are limited, because a build starts thousands of processes that each enter a few directories.
	queryRate, queryBurst = 50, 100
)

var (
	exchangeMethod = &rpc.Method{ID: 460, Name: "profile.Exchange", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}
	reportMethod   = &rpc.Method{ID: 461, Name: "profile.Report", Callers: rpc.RolePeer, MaxRequestSize: 16 << 20, Bulk: true}
)

// Config holds the dependencies of a Service.
type Config struct {
	Transport rpc.Transport
	Overlay   *overlay.Node
	Tree      *tree.Tree
	Metrics   prometheus.Registerer
}

// Service keeps the profiles whose root this peer is, and reaches the others. It is safe for concurrent use.
type Service struct {
	Config
	lifetime context.Context
	stop     context.CancelFunc
	// getProfiles allocates the cache on first use, because most peers of a large cluster are idle.
	getProfiles  func() *otter.Cache[overlay.ID, *storedProfile]
	queryLimiter *rate.Limiter

	absenceMu sync.Mutex
	// absentDirectories had no profile since absenceStartTime.
	absentDirectories map[string]bool
	absenceStartTime  time.Time

	prefetchedNames, prefetchedBytes, predictedLookups prometheus.Counter
}

// New returns a Service and registers its RPC handlers.
func New(config Config) *Service {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: "pumalo_profile_" + name, Help: help})
	}
	s := &Service{
		Config: config, queryLimiter: rate.NewLimiter(queryRate, queryBurst),
		getProfiles: sync.OnceValue(func() *otter.Cache[overlay.ID, *storedProfile] {
			return otter.Must(&otter.Options[overlay.ID, *storedProfile]{
				MaximumWeight: maxStoredBytes, Weigher: func(_ overlay.ID, stored *storedProfile) uint32 { return uint32(stored.getSize()) },
			})
		}),
		prefetchedNames:  newCounter("prefetched_names_total", "Names that were loaded because a load profile lists them."),
		prefetchedBytes:  newCounter("prefetched_bytes_total", "Bytes of ranges that were loaded because a load profile lists them, cached ones included."),
		predictedLookups: newCounter("predicted_lookups_total", "First lookups of a name by a task that a load profile had listed."),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	rpc.Handle(config.Transport, exchangeMethod, s.handleExchange)
	rpc.Handle(config.Transport, reportMethod, s.handleReport)
	return s
}

// Close ends background work.
func (s *Service) Close() error {
	s.stop()
	return nil
}

// getKey uses the path rather than the directory's identity, so that a profile outlives a publish that replaces it. The
// copies' keys differ in their first digit, so that their routes differ.
func getKey(directory string, copyIndex int) overlay.ID {
	key := overlay.HashID([]byte("profile" + directory))
	key[0] += byte(copyIndex * 256 / copyCount)
	return key
}

func newRoute(directory string, copyIndex int) *profilepb.Route {
	key := getKey(directory, copyIndex)
	return &profilepb.Route{Key: key[:]}
}

// forward sends a request to the next hop toward its root, unless this peer is the root.
func (s *Service) forward(ctx context.Context, route *profilepb.Route, method *rpc.Method, request, response rpc.Message) (key overlay.ID, isRoot bool, err error) {
	if len(route.GetKey()) != len(key) || route.HopCount > maxHopCount {
		return key, false, errkind.Invalid.Errorf("a profile request has a key of %d bytes after %d hops", len(route.GetKey()), route.GetHopCount())
	}
	key = overlay.ID(route.Key)
	next, isRoot := s.Overlay.GetNextHop(key)
	if isRoot {
		return key, true, nil
	}
	route.HopCount++
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return key, false, s.Transport.Call(ctx, next.Address, method, request, response)
}

// updateProfile runs update on the profile of key, and records its new size.
func (s *Service) updateProfile(key overlay.ID, update func(*storedProfile)) {
	stored, _ := s.getProfiles().SetIfAbsent(key, new(storedProfile))
	update(stored)
	s.getProfiles().Set(key, stored)
}

func (s *Service) handleExchange(ctx context.Context, _ *rpc.Caller, request *profilepb.ExchangeRequest) (*profilepb.ExchangeResponse, error) {
	response := new(profilepb.ExchangeResponse)
	key, isRoot, err := s.forward(ctx, request.Route, exchangeMethod, request, response)
	if !isRoot {
		return response, err
	}
	additions, err := decodeAccesses(request.Additions)
	if err != nil {
		return nil, err
	}
	if len(additions) > 0 {
		s.updateProfile(key, func(stored *storedProfile) { stored.addLive(additions, request.AccessCount) })
	}
	if stored, isStored := s.getProfiles().GetIfPresent(key); isStored {
		offered := stored.getPage(request.AfterSequence)
		response.Accesses, response.LastSequence = encodeAccesses(offered.accesses), offered.lastSequence
		response.HasMore, response.IsEstablished = offered.hasMore, offered.isEstablished
		response.LeaderAccessCount, response.ReaderCount = uint32(offered.leaderAccessCount), uint32(offered.readerCount)
		response.ReadBytes = uint64(offered.readBytes)
	}
	return response, nil
}

func (s *Service) handleReport(ctx context.Context, _ *rpc.Caller, request *profilepb.ReportRequest) (*profilepb.ReportResponse, error) {
	response := new(profilepb.ReportResponse)
	key, isRoot, err := s.forward(ctx, request.Route, reportMethod, request, response)
	if !isRoot {
		return response, err
	}
	accesses, err := decodeAccesses(request.Accesses)
	if err == nil {
		s.updateProfile(key, func(stored *storedProfile) {
			stored.addReadBytes(int64(min(request.ReadBytes, maxOffset)))
			stored.addReport(accesses, request.IsComplete)
		})
	}
	return response, err
}

func (s *Service) shouldQuery(directory string) bool {
	s.absenceMu.Lock()
	defer s.absenceMu.Unlock()
	if time.Since(s.absenceStartTime) > absenceLifetime {
		s.absentDirectories, s.absenceStartTime = map[string]bool{}, time.Now()
	}
	return !s.absentDirectories[directory] && s.queryLimiter.Allow()
}

func (s *Service) recordAbsence(directory string) {
	s.absenceMu.Lock()
	defer s.absenceMu.Unlock()
	s.absentDirectories[directory] = true
}

// cursor is a reader's position in one copy of a profile.
type cursor struct {
	directory     string
	copyIndex     int
	afterSequence uint64
}

// exchange sends additions to the cursor's copy, and returns the next page.
func (s *Service) exchange(ctx context.Context, at cursor, additions []Access, accessCount int) (page, error) {
	response, err := s.handleExchange(ctx, nil, &profilepb.ExchangeRequest{
		Route: newRoute(at.directory, at.copyIndex), AfterSequence: at.afterSequence, Additions: encodeAccesses(additions), AccessCount: uint32(accessCount),
	})
	if err != nil {
		return page{}, err
	}
	accesses, err := decodeAccesses(response.Accesses)
	return page{
		accesses: accesses, lastSequence: max(response.LastSequence, at.afterSequence), hasMore: response.HasMore, isEstablished: response.IsEstablished,
		leaderAccessCount: int(response.LeaderAccessCount), readerCount: int(response.ReaderCount), readBytes: int64(min(response.ReadBytes, maxOffset)),
	}, err
}

// findProfile returns the first page of the directory's profile, and the copy that has answered.
func (s *Service) findProfile(directory string) (first page, at cursor, err error) {
	type answer struct {
		page
		cursor
		err error
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	answers, startedCount := make(chan answer, copyCount), 0
	hedge := time.NewTimer(0)
	defer hedge.Stop()
	for failureCount := 0; failureCount < copyCount; {
		select {
		case <-hedge.C:
			if asked := (cursor{directory: directory, copyIndex: startedCount}); startedCount < copyCount {
				startedCount++
				go func() {
					offered, err := s.exchange(ctx, asked, nil, 0)
					answers <- answer{offered, asked, err}
				}()
				hedge.Reset(hedgeDelay)
			}
		case received := <-answers:
			if err = received.err; err == nil {
				return received.page, received.cursor, nil
			}
			failureCount++
			hedge.Reset(0)
		}
	}
	return first, at, err
}

// report sends the accesses of a task to every copy. A failure costs only a vote.
func (s *Service) report(directory string, accesses []Access, isComplete bool, readBytes int64) {
	encoded := encodeAccesses(accesses)
	for copyIndex := range copyCount {
		_, _ = s.handleReport(s.lifetime, nil, &profilepb.ReportRequest{Route: newRoute(directory, copyIndex), Accesses: encoded, IsComplete: isComplete, ReadBytes: uint64(readBytes)})
	}
}
