package tree

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
)

// StoredRoot is a root block that one peer has stored for a transaction that another will commit.
type StoredRoot struct {
	Identity   id.Identity
	Version    id.Version
	ChangeTime time.Time
	Nonce      uint32
}

// StoreRoots runs build, and starts to store each root that it drafts without changing an entry. It confirms and commits
// nothing, so it omits a root that repeats the bytes of an earlier version, which a purge may have erased. The caller closes
// upload, which is nil if there is no root.
func (t *Tree) StoreRoots(ctx context.Context, build func(*Change) error) (roots []StoredRoot, upload storage.Upload, err error) {
	change := t.newChange()
	change.IsContended = true
	err = build(change)
	for _, drafted := range change.order {
		if err == nil && drafted.root != nil && len(drafted.entries) == 0 && (!drafted.base.Exists() || !drafted.root.Content.HasDataInRoot()) {
			err = change.storeDraft(ctx, drafted)
			roots = append(roots, StoredRoot{drafted.base.Identity, drafted.result.Pointer.Version, drafted.root.ChangeTime, drafted.root.Nonce})
		}
	}
	if err == nil && len(roots) > 0 {
		return roots, change.upload, nil
	}
	if change.upload != nil {
		change.upload.Close()
	}
	return nil, nil, err
}

// UseStoredRoot commits stored, which is durable, if the final draft of its identity differs from it in the change time
// and the nonce at most. The caller lowers Transaction.Epoch to the block's stamp.
func (c *Change) UseStoredRoot(stored StoredRoot) {
	if c.storedRoots == nil {
		c.storedRoots = make(map[id.Identity]StoredRoot)
	}
	c.storedRoots[stored.Identity] = stored
}

// adoptStoredRoot reports whether it has made a stored root the result of drafted.
func (c *Change) adoptStoredRoot(drafted *draft) bool {
	stored, isStored := c.storedRoots[drafted.base.Identity]
	if !isStored {
		return false
	}
	candidate := *drafted.root
	candidate.ChangeTime, candidate.Nonce = stored.ChangeTime, stored.Nonce
	encoded := candidate.Encode()
	if id.Version(id.HashBlock(encoded)) != stored.Version {
		return false
	}
	drafted.root.ChangeTime, drafted.root.Nonce, drafted.result.Pointer.Version = stored.ChangeTime, stored.Nonce, stored.Version
	c.snapshot.tree.Versions.CacheRoot(stored.Version, &candidate, len(encoded))
	return true
}
