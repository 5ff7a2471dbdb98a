package gc

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// maxBufferedMarks is 2 MiB of fingerprints, which fits into one request of addMarksMethod.
	maxBufferedMarks        = 1 << 18
	maxConcurrentDeliveries = 16
	deliveryRetryDelay      = 500 * time.Millisecond
)

// getFingerprint abbreviates hash. A collision can only keep a garbage block.
func getFingerprint(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func (c *Collector) handleMark(ctx context.Context, _ *rpc.Caller, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
	return c.markVersions(ctx, request, func(walker *retention.Walker) error {
		walker.SkipsPinned = true // The coordinator has marked them.
		err := walker.WalkPartition(ctx, c.config.Ring, id.CommitIndex(request.CommitIndex), int(request.Partition), int(request.PartitionCount))
		if err == nil && request.RingId != 0 && request.RingId != c.config.Ring.GetRingID() { // It has changed since the cycle began.
			err = newOtherRingError(c.config.Overlay.Self().Name)
		}
		return err
	})
}

// markVersions sends the fingerprints of the blocks that walk visits to the subscriptions of request.
func (c *Collector) markVersions(ctx context.Context, request *gcpb.MarkRequest, walk func(*retention.Walker) error) (*gcpb.MarkResponse, error) {
	sender := &markSender{Collector: c, subscriptions: request.Subscriptions, failedSessions: map[uint64]bool{}, watched: newWatchList(request.Watched)}
	var versionCount, ignoredBlockCount atomic.Int64
	err := walk(&retention.Walker{
		Fetch:       c.config.Blocks.FetchUncached,
		FindDeleted: c.config.Blocks.FindDeniedByContinuousMember,
		VisitBlocks: sender.addBlocks,
		IsWatched:   sender.watched.contains,
		VisitRoots: func(_ context.Context, roots []retention.Root) error {
			versionCount.Add(int64(len(roots)))
			for _, root := range roots {
				sender.watched.checkRoot(root)
			}
			return nil
		},
		HandleUnreadable: func(block retention.Block, cause error) error {
			if !request.IgnoreMissingBlocks {
				return errkind.Unavailable.Errorf("retained version %s is unreadable: %w", block.Version, cause)
			}
			ignoredBlockCount.Add(1)
			return nil
		},
	})
	if err == nil {
		err = sender.sendMarks(ctx, sender.buffer)
	}
	if err != nil {
		return nil, err
	}
	return &gcpb.MarkResponse{
		VersionCount:      versionCount.Load(),
		IgnoredBlockCount: ignoredBlockCount.Load(),
		SharingVersions:   sender.watched.listSharing(),
		FailedSessions:    slices.Collect(maps.Keys(sender.failedSessions)),
	}, nil
}

// markSender distributes the marks of one partition.
type markSender struct {
	*Collector
	subscriptions []*gcpb.Subscription
	watched       *watchList

	mu             sync.Mutex
	buffer         []uint64
	failedSessions map[uint64]bool
}

func (s *markSender) addBlocks(ctx context.Context, blocks []retention.Block) error {
	s.mu.Lock()
	for index := range blocks {
		s.buffer = append(s.buffer, getFingerprint(blocks[index].Hash))
		s.watched.checkBlock(blocks[index])
	}
	var fingerprints []uint64
	if len(s.buffer) >= maxBufferedMarks {
		fingerprints, s.buffer = s.buffer, nil
	}
	s.mu.Unlock()
	return s.sendMarks(ctx, fingerprints)
}

// sendMarks sends each subscription its part of fingerprints, or records its session as failed.
func (s *markSender) sendMarks(ctx context.Context, fingerprints []uint64) error {
	if len(fingerprints) == 0 {
		return nil
	}
	slices.Sort(fingerprints)
	fingerprints = slices.Compact(fingerprints)
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeliveries)
	for _, subscription := range s.subscriptions {
		group.Go(func() error {
			request := &gcpb.AddMarksRequest{Session: subscription.Session, Fingerprints: s.selectBuckets(fingerprints, subscription)}
			s.mu.Lock()
			hasFailed := s.failedSessions[subscription.Session]
			s.mu.Unlock()
			if hasFailed || len(request.Fingerprints) == 0 {
				return nil
			}
			if err := s.deliverMarks(ctx, subscription.Address, request); err != nil {
				s.config.Logger.Info("a peer did not receive its marks, and will not sweep", "address", subscription.Address, "error", err)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.failedSessions[subscription.Session] = true
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// selectBuckets uses the subscriber's bucket bits: it sweeps every block of its buckets for which it gets no mark.
func (s *markSender) selectBuckets(sorted []uint64, subscription *gcpb.Subscription) (selected []uint64) {
	shift := 64 - cmp.Or(subscription.BucketBits, uint32(s.config.Blocks.GetBucketBits()))
	for _, bucket := range subscription.Buckets {
		position, _ := slices.BinarySearch(sorted, uint64(bucket)<<shift)
		for ; position < len(sorted) && uint32(sorted[position]>>shift) == bucket; position++ {
			selected = append(selected, sorted[position])
		}
	}
	return selected
}

// deliverMarks retries once, which covers a connection that was just lost.
func (s *markSender) deliverMarks(ctx context.Context, address string, request *gcpb.AddMarksRequest) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	err := s.config.Transport.Call(ctx, address, addMarksMethod, request, &gcpb.Empty{})
	if err == nil || !goroutine.Sleep(ctx, deliveryRetryDelay) {
		return err
	}
	return s.config.Transport.Call(ctx, address, addMarksMethod, request, &gcpb.Empty{})
}
