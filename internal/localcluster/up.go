package localcluster

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Up starts every node that is not running, and returns once the cluster accepts writes.
// After a failure the nodes that did start keep running.
func (c *Cluster) Up(ctx context.Context) error {
	peers := c.getStoringPeers()
	// One peer forms the overlay that the others join. Peers with mounts start last, because they create the buckets,
	// which should be spread over all peers.
	slices.Reverse(peers)
	storageless := slices.DeleteFunc(c.GetPeers(), func(peer *Node) bool { return !peer.IsStorageless })
	for _, stage := range [][]*Node{c.GetRingMembers(), peers[:1], peers[1:], storageless} {
		if err := c.Start(ctx, stage...); err != nil {
			return err
		}
	}
	if err := c.WaitForRing(ctx); err != nil {
		return err
	}
	return c.waitForStorage(ctx)
}

// waitForStorage returns once all peers are in one overlay and, in a new cluster, every bucket has its holders and
// the ring its witnesses.
func (c *Cluster) waitForStorage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	peers := c.getStoringPeers()
	connection, err := rpc.DialLocal(ctx, peers[0].Socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	return retryUntilSuccess(ctx, func() error {
		if c.isNew {
			if err := connection.Call(ctx, localapipb.CreateBucketsMethod, &localapipb.Empty{}, &localapipb.Empty{}); err != nil {
				return err
			}
		}
		var response localapipb.StatusResponse
		if err := connection.Call(ctx, localapipb.GetStatusMethod, &localapipb.Empty{}, &response); err != nil {
			return err
		}
		var report health.Report
		if err := json.Unmarshal(response.ReportJson, &report); err != nil {
			return err
		}
		if report.PeerCount < len(peers) || c.isNew && (report.BucketCount == 0 || report.UnderReplicatedBuckets > 0) {
			return errkind.Unavailable.Errorf("%s reaches %d of %d peers, and %d of %d buckets lack holders",
				peers[0].Name, report.PeerCount, len(peers), report.UnderReplicatedBuckets, report.BucketCount)
		}
		if c.isNew && len(c.GetRingMembers()) >= 3 && !report.Ring.MinorityReads.IsAvailable {
			return errkind.Unavailable.Errorf("reads would not continue without a ring majority: %s", report.Ring.MinorityReads.Reason)
		}
		c.isNew = false
		return nil
	})
}

// retryUntilSuccess returns the last error of attempt if ctx ends first.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !goroutine.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// WaitForRing returns once a ring majority answers.
func (c *Cluster) WaitForRing(ctx context.Context) error {
	return c.administerRing(ctx, func(ctx context.Context, administrator *node.Administrator) error {
		return retryUntilSuccess(ctx, func() error { return administrator.Ring.CheckMajority(ctx) })
	})
}

// SetRetention changes how long replaced versions stay readable.
func (c *Cluster) SetRetention(ctx context.Context, retention time.Duration) error {
	return c.administerRing(ctx, func(ctx context.Context, administrator *node.Administrator) error {
		return administrator.SetRetention(ctx, retention)
	})
}

func (c *Cluster) administerRing(ctx context.Context, action func(context.Context, *node.Administrator) error) error {
	administrator, err := node.NewAdministrator(c.Nodes[0].config)
	if err != nil {
		return err
	}
	defer administrator.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return action(ctx, administrator)
}
