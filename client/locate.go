package client

import (
	"context"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// BlockLocation is one block of a version, and the names of the peers that confirmed a stored copy.
type BlockLocation struct {
	Hash    BlockHash
	Holders []string
}

// Locate returns the version that path names and its distinct blocks, the root block first.
func (c *Client) Locate(ctx context.Context, path string, options ...ReadOption) (VersionID, []BlockLocation, error) {
	var versionID VersionID
	var blocks []BlockLocation
	isListed := make(map[BlockHash]bool)
	for request := (&localapipb.BlockPageRequest{Target: newTarget(path, options)}); ; {
		var response localapipb.LocateResponse
		if err := c.callRead(ctx, localapipb.LocateMethod, request, &response); err != nil {
			return VersionID{}, nil, addPath(err, path)
		}
		copy(versionID[:], response.Version)
		for _, block := range response.Blocks {
			location := BlockLocation{Holders: block.Holders}
			if copy(location.Hash[:], block.Hash); !isListed[location.Hash] {
				isListed[location.Hash] = true
				blocks = append(blocks, location)
			}
		}
		if !response.HasMore {
			return versionID, blocks, nil
		}
		request.Target = &localapipb.Target{Version: versionID[:]}
		request.SkipCount += int64(len(response.Blocks))
	}
}
