package localapi

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/version"
)

// filePutter stores the blocks of one file of a batch, and stops at a quota before they fill the cluster.
type filePutter struct {
	batch *bulk.Batch
	// newByteCount counts the batch's new blocks below directory, the closest existing one above the file.
	directory    id.Identity
	newByteCount *atomic.Int64
	// replaced is the content of the file at the same name. skipsReplacedBlocks leaves out its blocks, so that finding
	// a file unchanged uploads nothing. They stay retained, because the commit requires that content to be current.
	replaced            version.Content
	skipsReplacedBlocks bool
	isReplacedBlock     map[id.Hash]bool
}

// loadReplacedBlocks precedes the first Put. The blocks below an unreadable tree node are stored again, and so is all of a file
// of which a block has no holder.
func (p *filePutter) loadReplacedBlocks(ctx context.Context) error {
	if p.batch.IsDryRun {
		return nil
	}
	p.isReplacedBlock = map[id.Hash]bool{}
	err := p.batch.Namespace.Tree.Versions.WalkContent(ctx, p.replaced, version.Visitor{
		VisitBlock: func(hash id.Hash, _ bool) bool {
			isNew := !p.isReplacedBlock[hash]
			p.isReplacedBlock[hash] = true
			return isNew
		},
		HandleError: func(hash id.Hash, _ error) error {
			delete(p.isReplacedBlock, hash)
			return ctx.Err()
		},
	})
	if err == nil && p.skipsReplacedBlocks && len(p.isReplacedBlock) > 0 {
		holders, findErr := p.batch.Namespace.Tree.Blocks.FindHolders(ctx, slices.Collect(maps.Keys(p.isReplacedBlock)))
		p.skipsReplacedBlocks = findErr == nil && !slices.ContainsFunc(holders, func(found []overlay.Contact) bool { return len(found) == 0 })
	}
	return err
}

// Put implements version.Putter.
func (p *filePutter) Put(ctx context.Context, data []byte) (id.Hash, error) {
	if p.batch.IsDryRun {
		return id.HashBlock(data), nil
	}
	var hash id.Hash
	if len(p.isReplacedBlock) > 0 {
		hash = id.HashBlock(data)
	}
	if !p.isReplacedBlock[hash] {
		if err := p.batch.Namespace.Policy.CheckWrite(ctx, p.batch.Credentials, p.directory, p.newByteCount.Add(int64(len(data)))); err != nil {
			return hash, err
		}
	} else if p.skipsReplacedBlocks {
		return hash, nil
	}
	return p.batch.Upload.Put(ctx, data)
}
