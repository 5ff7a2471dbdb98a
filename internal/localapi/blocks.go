package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	locatePageSize = 4096
	// warmPageSize is 32 MiB of data blocks, which a slow network still delivers within one request's timeout.
	warmPageSize = 128
)

func init() {
	addMethod(localapipb.LocateMethod, (*Server).handleLocate)
	addMethod(localapipb.WarmMethod, (*Server).handleWarm)
}

// blockPage is a run of the blocks of one version, in tree order. A block that occurs twice is listed twice.
type blockPage struct {
	versionID id.Version
	hashes    []id.Hash
	hasMore   bool
}

func (s *Server) listBlocks(ctx context.Context, caller *rpc.Caller, request *localapipb.BlockPageRequest, pageSize int) (blockPage, error) {
	location, err := s.resolveTarget(ctx, caller, request.Target, namespace.AccessRead)
	if err != nil {
		return blockPage{}, err
	}
	// Whoever knows a block's hash can confirm a guess of its content, so hashes need read permission.
	if err := s.getCredentials(ctx, caller).CheckAccess(location.Node.Root, namespace.AccessRead); err != nil {
		return blockPage{}, err
	}
	page := blockPage{versionID: location.Node.Pointer.Version}
	if page.versionID.IsZero() { // the root directory before its first change
		return page, nil
	}
	var visitedCount int64
	err = s.Namespace.Tree.Versions.WalkBlocks(ctx, page.versionID, func(hash id.Hash, _ bool) bool {
		if page.hasMore = len(page.hashes) == pageSize; page.hasMore {
			return false
		}
		if visitedCount++; visitedCount > request.SkipCount {
			page.hashes = append(page.hashes, hash)
		}
		return true
	})
	return page, tree.ClassifyBlockError(err)
}

func (s *Server) handleLocate(ctx context.Context, caller *rpc.Caller, request *localapipb.BlockPageRequest) (*localapipb.LocateResponse, error) {
	page, err := s.listBlocks(ctx, caller, request, locatePageSize)
	if err != nil {
		return nil, err
	}
	holders, err := s.Namespace.Tree.Blocks.FindHolders(ctx, page.hashes)
	if err != nil {
		return nil, err
	}
	response := &localapipb.LocateResponse{Version: page.versionID[:], HasMore: page.hasMore}
	for index := range page.hashes {
		block := &localapipb.BlockLocation{Hash: page.hashes[index][:]}
		for _, holder := range holders[index] {
			block.Holders = append(block.Holders, holder.Name)
		}
		response.Blocks = append(response.Blocks, block)
	}
	return response, nil
}

func (s *Server) handleWarm(ctx context.Context, caller *rpc.Caller, request *localapipb.BlockPageRequest) (*localapipb.WarmResponse, error) {
	page, err := s.listBlocks(ctx, caller, request, warmPageSize)
	if err != nil {
		return nil, err
	}
	err = s.Namespace.Tree.Blocks.Warm(ctx, page.hashes)
	return &localapipb.WarmResponse{BlockCount: int64(len(page.hashes)), HasMore: page.hasMore}, tree.ClassifyBlockError(err)
}
