package gc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// copiesPerPartition makes a partition about 250,000 blocks, which is the work that a failed marker loses.
	copiesPerPartition                   = 750_000
	minPartitionCount, maxPartitionCount = 4, 4096

	partitionTimeout = 30 * time.Minute
	// A partition is retried after 1, 2, 4 and 8 seconds, which outlasts the restart of a holder.
	maxPartitionRetries = 4
	firstRetryDelay     = time.Second
)

// markRetained succeeds once every remaining subscription has the marks of all versions that are retained at the cut.
func (c *cycle) markRetained(ctx context.Context) error {
	// This listing is the cut. The hold does not cover pinned versions, so they are read at one instant.
	pinned, err := c.listPinnedVersions(ctx)
	if err != nil {
		return fmt.Errorf("list the pinned versions: %w", err)
	}
	afterCut, err := c.hold.Renew(ctx)
	if err != nil {
		return err
	}
	response, err := c.markVersions(ctx, c.newMarkRequest(), func(walker *retention.Walker) error {
		return c.walkPinnedVersions(ctx, walker, pinned)
	})
	if err != nil {
		return fmt.Errorf("mark the open files and refused saves: %w", err)
	}
	c.addMarkResponse(response)
	if err := c.markPartitions(ctx, afterCut.Index); err != nil {
		return err
	}
	// If the hold lapsed, a version may have expired unlisted after a newer one was built from its blocks.
	_, err = c.hold.Renew(ctx)
	return err
}

// markPartitions has the peers mark all partitions, each peer one at a time.
func (c *cycle) markPartitions(ctx context.Context, index id.CommitIndex) error {
	addresses := c.peerAddresses
	if self := c.config.Transport.Address(); !slices.Contains(addresses, self) {
		addresses = append(addresses, self)
	}
	idlePeers := make(chan string, len(addresses))
	for _, position := range rand.Perm(len(addresses)) {
		idlePeers <- addresses[position]
	}
	partitionCount := uint32(min(max(c.copyCount/copiesPerPartition, minPartitionCount), maxPartitionCount))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxActivePeers)
	for partition := range partitionCount {
		group.Go(func() error {
			return c.retryOnPeers(ctx, idlePeers, func(address string) error {
				ctx, cancel := context.WithTimeout(ctx, partitionTimeout)
				defer cancel()
				request, response := c.newMarkRequest(), &gcpb.MarkResponse{}
				request.CommitIndex, request.Partition, request.PartitionCount = uint64(index), partition, partitionCount
				if err := c.config.Transport.Call(ctx, address, markMethod, request, response); err != nil {
					return fmt.Errorf("partition %d of %d on peer %s: %w", partition, partitionCount, address, err)
				}
				c.addMarkResponse(response)
				return nil
			})
		})
	}
	return group.Wait()
}

// retryOnPeers calls attempt with idle peers until it succeeds. An unreachable peer is not used again, and does not
// count against maxPartitionRetries. This peer always stays in idlePeers.
func (c *cycle) retryOnPeers(ctx context.Context, idlePeers chan string, attempt func(address string) error) error {
	for retryCount := 0; ; {
		var address string
		select {
		case address = <-idlePeers:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := attempt(address); !errors.Is(err, rpc.ErrTransport) || address == c.config.Transport.Address() {
			idlePeers <- address
			if err == nil || retryCount == maxPartitionRetries || !goroutine.Sleep(ctx, firstRetryDelay<<retryCount) {
				return err
			}
			retryCount++
		}
		c.mu.Lock()
		c.report.RetriedPartitionCount++
		c.mu.Unlock()
	}
}

func (c *cycle) newMarkRequest() *gcpb.MarkRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &gcpb.MarkRequest{Subscriptions: slices.Collect(maps.Values(c.subscriptions)), IgnoreMissingBlocks: c.options.IgnoreMissingBlocks,
		Watched: c.options.erasure.getWatched(), RingId: c.ringID}
}

func (c *cycle) addMarkResponse(response *gcpb.MarkResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.MarkedVersionCount += response.VersionCount
	c.report.IgnoredBlockCount += response.IgnoredBlockCount
	c.options.erasure.addSharingVersions(response.SharingVersions)
	for _, session := range response.FailedSessions {
		if c.subscriptions[session] != nil {
			delete(c.subscriptions, session)
			c.report.SkippedPeerCount++
		}
	}
}
