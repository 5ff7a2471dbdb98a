// Package capacity answers statfs. Measuring the cluster's space asks every peer, so only the overlay's root for one
// key does that, and the other peers ask it.
package capacity

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pumalo/pumalo/internal/capacity/capacitypb"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// cacheLifetime applies at the root and again at the peer that asks it.
	cacheLifetime = 10 * time.Second
	// requestTimeout exceeds the duration of a measurement that waits for an absent peer.
	requestTimeout = 12 * time.Second
)

var (
	getMethod = &rpc.Method{ID: 580, Name: "capacity.Get", Callers: rpc.RolePeer, MaxRequestSize: 64}
	rootKey   = overlay.HashID([]byte("capacity"))
)

// Config holds the dependencies of a Service.
type Config struct {
	Transport rpc.Transport
	FindRoot  func(ctx context.Context, key overlay.ID) (overlay.Contact, error)
	// Measure asks every peer, within a timeout of its own.
	Measure func(ctx context.Context) (totalBytes, freeBytes int64, err error)
}

// Service is one peer's view of the cluster's space for file data. It is safe for concurrent use.
type Service struct {
	config            Config
	measured, fetched cache
}

// New returns a Service that answers other peers on config.Transport.
func New(config Config) *Service {
	s := &Service{config: config}
	rpc.Handle(config.Transport, getMethod, func(ctx context.Context, _ *rpc.Caller, _ *capacitypb.Request) (*capacitypb.Capacity, error) {
		return s.measured.get(ctx, s.measure)
	})
	return s
}

// Get returns the cluster's space as of up to two cache lifetimes ago.
func (s *Service) Get(ctx context.Context) (totalBytes, freeBytes int64, err error) {
	capacity, err := s.fetched.get(ctx, s.fetch)
	return capacity.GetTotalBytes(), capacity.GetFreeBytes(), err
}

// fetch measures by itself if the root does not answer, because it has just failed or runs an older release.
func (s *Service) fetch() (*capacitypb.Capacity, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if root, err := s.config.FindRoot(ctx, rootKey); err == nil && root.Address != s.config.Transport.Address() {
		capacity := new(capacitypb.Capacity)
		if s.config.Transport.Call(ctx, root.Address, getMethod, &capacitypb.Request{}, capacity) == nil {
			return capacity, nil
		}
	}
	return s.measured.get(context.Background(), s.measure)
}

func (s *Service) measure() (*capacitypb.Capacity, error) {
	totalBytes, freeBytes, err := s.config.Measure(context.Background())
	return &capacitypb.Capacity{TotalBytes: totalBytes, FreeBytes: freeBytes}, err
}

// cache shares one load between its callers, and keeps the result for cacheLifetime.
type cache struct {
	loads singleflight.Group
	last  atomic.Pointer[loadResult]
}

type loadResult struct {
	capacity *capacitypb.Capacity
	time     time.Time
}

func (c *cache) get(ctx context.Context, load func() (*capacitypb.Capacity, error)) (*capacitypb.Capacity, error) {
	results := c.loads.DoChan("", func() (any, error) {
		if last := c.last.Load(); last != nil && time.Since(last.time) < cacheLifetime {
			return last.capacity, nil
		}
		capacity, err := load()
		if err == nil {
			c.last.Store(&loadResult{capacity, time.Now()})
		}
		return capacity, err
	})
	select {
	case result := <-results:
		return result.Val.(*capacitypb.Capacity), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
