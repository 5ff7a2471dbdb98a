package namespace

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Change drafts one user's part of a transaction. It is the only way to change a file or directory: the mount, the local
// API and bulk operations all use its five mutations, which are in mutations.go. Each completes its checks before its
// first draft, so a refused one leaves the transaction as it was. Its errors count only once the ring has confirmed what
// it loaded. It is not safe for concurrent use.
type Change struct {
	namespace   *Namespace
	drafts      *tree.Change
	credentials *Credentials
	author      tree.Author
	// isPrepared states that the permissions of a create were checked when its file was opened.
	isPrepared bool
	// umaskClearedMode, of a create, is as in acl.Inherit.
	umaskClearedMode uint32
	directory        id.Identity // see SetDirectory
	isRestore        bool        // see MarkAsRestore
	// isPrediction marks a draft that is never committed; see prediction.go.
	isPrediction bool
}

// Update runs build on the current tree and commits what it drafts, as tree.Tree.Update does. The commit is conditional
// on the lock session of credentials.
func (n *Namespace) Update(ctx context.Context, credentials *Credentials, build func(*Change) error) (*Change, pointer.Commit, error) {
	change := &Change{namespace: n, credentials: credentials, author: n.GetAuthor(credentials)}
	for {
		_, commit, err := n.Tree.Update(ctx, func(drafts *tree.Change) error {
			change.drafts, drafts.Author = drafts, change.author
			credentials.LockSession.Require(drafts)
			return build(change)
		})
		if isRecalled, err := n.recallIfDelegated(ctx, err); !isRecalled {
			return change, commit, err
		}
	}
}

// Load returns the node of identity with the drafts applied, and makes its version a condition of the transaction.
func (c *Change) Load(ctx context.Context, identity id.Identity) (tree.Node, error) {
	return c.drafts.Load(ctx, identity)
}

// Preload loads identities in one batch, so that later calls of Load and Lookup need no I/O.
func (c *Change) Preload(ctx context.Context, identities []id.Identity) error {
	return c.drafts.Preload(ctx, identities)
}

// Lookup returns the location of name in directory, with the drafts applied. It needs search permission.
func (c *Change) Lookup(ctx context.Context, directory tree.Node, name string) (Location, error) {
	if err := CheckName(directory.Identity, name); err != nil {
		return Location{}, err
	}
	if err := c.checkDirectory(directory, AccessExecute); err != nil {
		return Location{}, err
	}
	node, err := c.drafts.Lookup(ctx, directory, name)
	if err == nil && !node.Exists() {
		err = checkUnusedNames(directory)
	}
	return Location{Parent: directory, Name: name, Node: node}, err
}

func (c *Change) checkDirectory(directory tree.Node, access Access) error {
	if c.isPrepared {
		return tree.RequireDirectory(directory)
	}
	return c.credentials.CheckDirectory(directory, access)
}

// LookupEntry is Lookup in a directory that is not loaded yet.
func (c *Change) LookupEntry(ctx context.Context, entry Entry) (Location, error) {
	directory, err := c.Load(ctx, entry.Directory)
	if err != nil {
		return Location{}, err
	}
	return c.Lookup(ctx, directory, entry.Name)
}

// GetResult returns the committed node of an identity that the transaction drafted.
func (c *Change) GetResult(identity id.Identity) tree.Node { return c.drafts.GetResult(identity) }

// GetTime returns the change time of every version of the transaction.
func (c *Change) GetTime() time.Time { return c.drafts.Time }

// SetMessage sets tree.Change.Message.
func (c *Change) SetMessage(message string) { c.drafts.Message = message }

// AllowMerges is tree.Change.AllowMerges.
func (c *Change) AllowMerges() { c.drafts.AllowMerges() }

// NewFileEditor returns an editor whose blocks belong to this attempt alone.
func (c *Change) NewFileEditor(content version.Content) *version.FileEditor {
	return c.namespace.Tree.Versions.NewFileEditor(content, c.drafts.GetUpload())
}

// RequireUpload makes the commit wait until the blocks of upload, which may be nil, are durable.
func (c *Change) RequireUpload(upload storage.Upload) { c.drafts.RequireUpload(upload) }

// RequireSource makes the commit conditional on index, if not zero, being retained.
func (c *Change) RequireSource(index id.CommitIndex) { c.drafts.RequireSource(index) }

// RequireUnpurged is tree.Change.RequireUnpurged.
func (c *Change) RequireUnpurged(sources ...id.Identity) { c.drafts.RequireUnpurged(sources...) }
