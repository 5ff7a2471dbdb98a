package fsck

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	listPeersTopic      = "fsck.ListPeers"
	concurrentPeerCount = 1024
)

var verifyStoreMethod = &rpc.Method{ID: 550, Name: "fsck.VerifyStore", Callers: rpc.RolePeer}

// verifyStores has each reachable peer read its own blocks and fragments, so no data crosses the network.
func (c *check) verifyStores(ctx context.Context) error {
	multicastContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	result, err := c.Overlay.Multicast(multicastContext, listPeersTopic, nil)
	if err != nil {
		return fmt.Errorf("list the peers: %w", err)
	}
	if !result.IsComplete {
		c.addProblem(unverifiedPeer, subject{}, "%d peers were reached, and at least one other did not answer", result.ReachedCount)
	}
	addresses := map[string]string{}
	for _, reply := range result.Replies {
		addresses[reply.Contact.Name] = reply.Contact.Address
	}
	var group errgroup.Group
	group.SetLimit(concurrentPeerCount)
	for name, address := range addresses {
		group.Go(func() error {
			var response fsckpb.VerifyStoreResponse
			if err := c.Transport.Call(ctx, address, verifyStoreMethod, &fsckpb.VerifyStoreRequest{}, &response); err != nil {
				c.addProblem(unverifiedPeer, subject{}, "peer %s did not finish reading its blocks: %v", name, err)
			} else if response.CorruptCount > 0 {
				c.addProblem(corruptCopy, subject{}, "peer %s found %d copies that are unreadable or fail their hashes", name, response.CorruptCount)
			}
			if response.CorruptFragmentCount > 0 {
				c.addProblem(corruptFragment, subject{}, "peer %s dropped %d fragments that failed their hashes", name, response.CorruptFragmentCount)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.report.VerifiedBytes += response.VerifiedBytes
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (c *Checker) handleVerifyStore(ctx context.Context, _ *rpc.Caller, _ *fsckpb.VerifyStoreRequest) (*fsckpb.VerifyStoreResponse, error) {
	response := &fsckpb.VerifyStoreResponse{}
	for entry := range c.config.Store.All() {
		if err := cmp.Or(ctx.Err(), c.config.Store.GetDiskFailure()); err != nil {
			return nil, err
		}
		switch err := c.config.Store.Verify(entry.Hash); errkind.Of(err) {
		case errkind.None:
			response.VerifiedBytes += int64(entry.Size)
		case errkind.Corrupt, errkind.Unavailable:
			response.CorruptCount++
		case errkind.NotFound: // deleted since the scan
		default:
			return nil, err
		}
	}
	verifiedBytes, corruptCount, err := c.config.Archive.VerifyFragments(ctx)
	response.VerifiedBytes, response.CorruptFragmentCount = response.VerifiedBytes+verifiedBytes, corruptCount
	return response, err
}
