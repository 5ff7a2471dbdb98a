package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

// nodeCacheBytes is the cache of decoded tree nodes for one walk.
const nodeCacheBytes = 16 << 20

// ErrMissing is wrapped by the error of a block that a FetchFunc did not find.
var ErrMissing = errors.New("on no reachable peer")

// FetchFunc returns verified blocks, with a nil element for each block that is on no reachable peer.
type FetchFunc func(ctx context.Context, hashes []id.Hash) ([][]byte, error)

// NewVersionStore returns a store with its own small cache, so that a walk evicts nothing that readers need.
func NewVersionStore(fetch FetchFunc) *version.Store {
	return version.NewStore(blockGetter{fetch}, nodeCacheBytes)
}

// blockGetter implements version.Getter.
type blockGetter struct{ fetch FetchFunc }

func (g blockGetter) fetchBlocks(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	return g.fetch(ctx, hashes)
}

func (g blockGetter) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks, err := g.fetchBlocks(ctx, hashes)
	if index := slices.IndexFunc(blocks, func(block []byte) bool { return block == nil }); err == nil && index >= 0 {
		return nil, newMissingBlockError(hashes[index])
	}
	return blocks, err
}

func (g blockGetter) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	blocks, err := g.GetMany(ctx, []id.Hash{hash})
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

func (g blockGetter) GetSlices(ctx context.Context, requests []blockslice.Request, _ *blockbuffer.Scope) ([]blockslice.Slice, error) {
	blocks, err := g.GetMany(ctx, sliceutil.Map(requests, func(request blockslice.Request) id.Hash { return request.Hash }))
	return sliceutil.Map(blocks, blockslice.NewWhole), err
}

func (blockGetter) Prefetch([]blockslice.Request, int64) bool { return false }

func newMissingBlockError(hash id.Hash) error {
	return errkind.NotFound.Errorf("block %s is %w", hash, ErrMissing)
}

// IsUnreadable reports whether err describes a missing or malformed block, as opposed to a failed request.
func IsUnreadable(err error) bool {
	return errors.Is(err, ErrMissing) || errkind.Of(err) == errkind.Corrupt
}
