// Package replicas has the two operations on which the copy count rests: storing blocks at one peer, and confirming
// that a peer has them.
package replicas

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// StoreTimeout is how long a request that carries blocks may make no progress.
	StoreTimeout = 30 * time.Second

	// maxBypassBytes limits a request that uses the connection for small messages.
	maxBypassBytes = 64 << 10
)

// ErrNotMember is the result of a store with StoreOptions.RequiresMember at a peer that has left some block's bucket.
var ErrNotMember = errkind.Unavailable.Errorf("the peer is not a member of the block's bucket")

// StoreOptions are the optional parts of a store.
type StoreOptions struct {
	// Receipts are sent by the target afterwards, if it is a member or always on.
	Receipts map[receipt.Ticket]receipt.Copies
	// OnDelivery, unless it is nil, may be called once large blocks have arrived and only wait for their sync.
	OnDelivery func()
	// RequiresMember makes a target that would be a substitute store nothing.
	RequiresMember bool
	// Source, unless it is nil, makes the store indirect. Its blocks then have no Data, and its target is another peer.
	Source *peers.Peer
	// IsSource makes the target the Source of further stores of the blocks.
	IsSource bool
}

// bypassStoreMethod is replicationpb.StoreMethod on the connection for small messages.
var bypassStoreMethod = func() *rpc.Method {
	method := *replicationpb.StoreMethod
	method.Bulk = false
	return &method
}()

// Config holds the dependencies of a Service.
type Config struct {
	Lifetime  context.Context
	Layout    bucket.Layout
	Transport rpc.Transport
	Peers     *peers.Table
	Locator   *locator.Locator
	Holdings  *holdings.Table
	Store     *blockstore.Store
	Fence     *purgefence.Fence
	Metrics   promauto.Factory
}

// Service stores and confirms copies at any peer, this one included. It is safe for concurrent use.
type Service struct {
	Config
	substituteWrites, declinedWrites prometheus.Counter
	// demandedToken is the token that the last refusal required.
	demandedToken atomic.Uint32

	incoming           incomingBlocks
	indirectStoreSlots *semaphore.Weighted
	forwardedBytes     prometheus.Counter
}

// New returns a Service that answers requests on config.Transport.
func New(config Config) *Service {
	s := &Service{Config: config, substituteWrites: config.Metrics.NewCounter(prometheus.CounterOpts{
		Name: "substitute_writes_total", Help: "Writes accepted for a bucket of which this peer is not a member.",
	}), declinedWrites: config.Metrics.NewCounter(prometheus.CounterOpts{
		Name: "declined_writes_total", Help: "Writes declined because their sender took this peer for a member of their bucket.",
	})}
	rpc.Handle(config.Transport, replicationpb.StoreMethod, s.handleStore)
	s.incoming.byHash, s.indirectStoreSlots = map[id.Hash]*incomingBlock{}, semaphore.NewWeighted(maxIndirectStoreCount)
	s.forwardedBytes = config.Metrics.NewCounter(prometheus.CounterOpts{Name: "forwarded_bytes_total", Help: "Bytes of new blocks that this peer passed on to their other holders."})
	rpc.Handle(config.Transport, replicationpb.StoreIndirectlyMethod, s.handleIndirectStore)
	rpc.Handle(config.Transport, replicationpb.GetIncomingMethod, s.handleGetIncoming)
	rpc.Handle(config.Transport, replicationpb.ConfirmMethod, s.handleConfirm)
	return s
}

// GetUploadToken returns the token for blocks that the caller then finds unfinished. No purge that this peer has heard of
// covers them, although this peer may not have swept for it.
func (s *Service) GetUploadToken() purgefence.Token {
	return max(s.Fence.GetRequiredToken(), purgefence.Token(s.demandedToken.Load()))
}

// StoreAtPeer returns once target has synced blocks and published their buckets.
func (s *Service) StoreAtPeer(target *peers.Peer, blocks []blockstore.Block, token purgefence.Token) (isSubstitute bool, err error) {
	return s.StoreWithOptions(target, blocks, token, StoreOptions{})
}

// StoreWithOptions is StoreAtPeer with options.
func (s *Service) StoreWithOptions(target *peers.Peer, blocks []blockstore.Block, token purgefence.Token, options StoreOptions) (isSubstitute bool, err error) {
	if s.Lifetime.Err() != nil {
		return false, peers.ErrClosed
	}
	var receiptRequests []*replicationpb.ReceiptRequest
	for ticket, copies := range options.Receipts {
		receiptRequests = append(receiptRequests, &replicationpb.ReceiptRequest{Ticket: ticket.ID[:], LeaderAddress: ticket.LeaderAddress, Copies: uint64(copies)})
	}
	if target == s.Peers.Self {
		if options.OnDelivery != nil {
			options.OnDelivery()
		}
		if options.RequiresMember && !s.isMemberForAll(blocks) {
			return false, ErrNotMember
		}
		ctx, cancel := context.WithTimeout(s.Lifetime, StoreTimeout)
		defer cancel()
		return s.storeAndSendReceipts(ctx, blocks, token, receiptRequests)
	}
	request := encodeStoreRequest(target, blocks)
	request.Receipts, request.PurgeToken, request.RequiresMember = receiptRequests, token.Encode(), options.RequiresMember
	method := replicationpb.StoreMethod
	if request.IsSource = options.IsSource; options.Source != nil {
		method, request.Source = replicationpb.StoreIndirectlyMethod, options.Source.Encoded
	} else if s.Peers.IsBacklogged(target) && request.SizeVT() <= maxBypassBytes {
		method = bypassStoreMethod
	}
	var response replicationpb.StoreResponse
	if err = s.Peers.CallUntilStalled(s.Lifetime, target, method, request, &response, StoreTimeout, options.OnDelivery); err == nil {
		target.IsAlwaysOn.Store(response.IsAlwaysOn)
	}
	if err == nil && response.RequiredPurgeToken != 0 {
		s.demandedToken.Store(response.RequiredPurgeToken)
		return false, purgefence.ErrRefused
	}
	if err == nil && response.IsDeclined {
		return false, ErrNotMember
	}
	return response.IsSubstitute, err
}

func (s *Service) isMemberForAll(blocks []blockstore.Block) bool {
	return !slices.ContainsFunc(blocks, func(block blockstore.Block) bool {
		return !s.Holdings.GetState(s.Layout.GetBucket(block.Hash)).IsMember()
	})
}

func encodeStoreRequest(target *peers.Peer, blocks []blockstore.Block) *replicationpb.StoreRequest {
	messages := make([]replicationpb.Block, len(blocks))
	request := &replicationpb.StoreRequest{Target: target.ID[:], Blocks: make([]*replicationpb.Block, len(blocks))}
	for index := range blocks {
		block, message := &blocks[index], &messages[index]
		message.Hash, message.Data, message.Epoch, message.UseReserve = block.Hash[:], block.Data, uint32(block.Epoch), block.UseReserve
		request.Blocks[index] = message
	}
	return request
}

// slowPublicationDelay is how long a substitute waits for all roots before it checks whether some have its publication.
const slowPublicationDelay = 5 * time.Millisecond

func (s *Service) handleStore(ctx context.Context, _ *rpc.Caller, request *replicationpb.StoreRequest) (*replicationpb.StoreResponse, error) {
	blocks, err := s.decodeStoreRequest(request)
	if err != nil {
		return nil, err
	}
	if request.IsSource {
		defer time.AfterFunc(offerDuration, s.incoming.offerBlocks(blocks))
	}
	response := &replicationpb.StoreResponse{IsAlwaysOn: s.Peers.Self.IsAlwaysOn.Load()}
	if request.RequiresMember && !s.isMemberForAll(blocks) {
		s.declinedWrites.Inc()
		response.IsDeclined = true
	} else if len(blocks) > 0 { // an empty request is a probe
		response.IsSubstitute, err = s.storeAndSendReceipts(ctx, blocks, purgefence.DecodeToken(request.PurgeToken), request.Receipts)
	}
	if required := s.Fence.GetRequiredToken(); errors.Is(err, purgefence.ErrRefused) && required != 0 {
		response.RequiredPurgeToken, err = uint32(required), nil
	}
	return response, err
}

func (s *Service) storeAndSendReceipts(ctx context.Context, blocks []blockstore.Block, token purgefence.Token,
	requests []*replicationpb.ReceiptRequest,
) (isSubstitute bool, err error) {
	if isSubstitute, err = s.StoreLocally(ctx, blocks, token); err != nil {
		return false, err
	}
	if isSubstitute && !s.Peers.Self.IsAlwaysOn.Load() {
		return true, nil // The bucket may have moved to always-on peers. The writer sends the receipts once those have their copies.
	}
	for _, request := range requests {
		ticket := receipt.Ticket{LeaderAddress: strings.Clone(request.LeaderAddress)} // The field aliases the request.
		copy(ticket.ID[:], request.Ticket)
		ticket.Send(s.Transport, receipt.Copies(request.Copies))
	}
	return isSubstitute, nil
}

// decodeStoreRequest returns verified blocks, which alias request.
func (s *Service) decodeStoreRequest(request *replicationpb.StoreRequest) ([]blockstore.Block, error) {
	if err := s.Peers.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	blocks := make([]blockstore.Block, len(request.Blocks))
	for index, block := range request.Blocks {
		hash := id.HashBlock(block.Data)
		if !bytes.Equal(hash[:], block.Hash) {
			return nil, errkind.Corrupt.Errorf("received block %x, whose %d bytes have the hash %s", block.Hash, len(block.Data), hash)
		}
		blocks[index] = blockstore.Block{Hash: hash, Data: block.Data, Epoch: id.Epoch(block.Epoch), UseReserve: block.UseReserve}
	}
	return blocks, nil
}

// StoreLocally returns once blocks are synced and readers can locate this peer for them.
func (s *Service) StoreLocally(ctx context.Context, blocks []blockstore.Block, token purgefence.Token) (isSubstitute bool, err error) {
	buckets := sliceutil.Map(blocks, func(block blockstore.Block) bucket.Number { return s.Layout.GetBucket(block.Hash) })
	unpublished, isSubstitute, err := s.Holdings.BeginWrite(buckets)
	if err != nil {
		return false, err
	}
	defer s.Holdings.EndWrite(buckets)
	if err := s.putThroughFence(ctx, blocks, token); err != nil {
		return false, err
	}
	if isSubstitute {
		s.substituteWrites.Inc()
	}
	return isSubstitute, s.waitUntilLocatable(ctx, unpublished)
}

// putThroughFence stores the blocks that the fence admits, and fails if there are others.
func (s *Service) putThroughFence(ctx context.Context, blocks []blockstore.Block, token purgefence.Token) error {
	write := s.Fence.BeginWrite()
	defer write.End()
	admitted := sliceutil.Filter(blocks, func(block blockstore.Block) bool { return write.Admits(token, block.Hash, block.Epoch) })
	if err := s.Store.Put(ctx, admitted); err != nil || len(admitted) == len(blocks) {
		return err
	}
	return purgefence.ErrRefused
}

// waitUntilLocatable publishes buckets, and returns once a lookup at their roots finds this peer. It does not wait for
// every root, because the slow peer that made this one a substitute is often one of them.
func (s *Service) waitUntilLocatable(ctx context.Context, buckets []bucket.Number) error {
	if len(buckets) == 0 {
		return nil
	}
	results := make(chan error, 2)
	go func() {
		publishCtx, cancel := context.WithTimeout(s.Lifetime, locator.OverlayTimeout)
		defer cancel()
		results <- s.Holdings.SyncPublications(publishCtx, buckets)
	}()
	lookup := time.AfterFunc(slowPublicationDelay, func() {
		located, err := s.Locator.LocateAtRoots(ctx, buckets)
		lacksSelf := func(locations []locator.Location) bool {
			return !slices.ContainsFunc(locations, func(holder locator.Location) bool { return holder.Peer == s.Peers.Self })
		}
		if err == nil && !slices.ContainsFunc(located, lacksSelf) {
			results <- nil
		}
	})
	defer lookup.Stop()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return errkind.NewContextError(ctx, "publish buckets")
	}
}
