package client

import (
	"context"
	"encoding/json"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// Status is the state of the ring and of the peers, with the problems that follow from it.
type Status = health.Report

// GetStatus asks every ring member and peer. It needs no ring majority: an outage is one of the Status's problems.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	var response localapipb.StatusResponse
	if err := c.callRead(ctx, localapipb.GetStatusMethod, &localapipb.Empty{}, &response); err != nil {
		return nil, err
	}
	var status Status
	return &status, json.Unmarshal(response.ReportJson, &status)
}

// Drain moves every block of the peer to other peers, however long that takes. The peer then stores no block until it
// restarts. If ctx ends first, it returns to normal service. The caller must be root or the user that runs the peer.
func (c *Client) Drain(ctx context.Context) error {
	return c.callWithoutTimeout(ctx, localapipb.DrainMethod, &localapipb.Empty{}, &localapipb.Empty{})
}

// AcceptLoss declares that the absent holders of the Status's unreachable and recreated buckets will not return, which
// ends those problems. It deletes nothing. The caller must be root or the user that runs the peer.
func (c *Client) AcceptLoss(ctx context.Context) error {
	return c.callWrite(ctx, localapipb.AcceptLossMethod, &localapipb.Empty{}, &localapipb.Empty{})
}

// GetStoredBytes returns the size of the blocks that the peer stores for the cluster, without its cache.
func (c *Client) GetStoredBytes(ctx context.Context) (int64, error) {
	var response localapipb.StoreUsage
	err := c.callRead(ctx, localapipb.GetStoreUsageMethod, &localapipb.Empty{}, &response)
	return response.StoredBytes, err
}
