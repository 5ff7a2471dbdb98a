package tree

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// maxCorkedDrafts is the size up to which a change is encoded before any of its blocks is sent.
const maxCorkedDrafts = 1024

// Author is who a version is attributed to.
type Author struct {
	User, Host string
}

// Change collects the new versions of one atomic transaction. Every node that it loads becomes a condition of the
// transaction. It is not safe for concurrent use.
type Change struct {
	// Author is recorded in the versions that Create and Modify draft from now on.
	Author Author
	// Message describes the transaction in the change feed. It needs pointer.Feed.HasFeed.
	Message string
	// Time is the change time of every version of this transaction.
	Time time.Time
	// Transaction accepts RecordWrites, Operations, extra Conditions, a SourceIndex and an older Epoch.
	Transaction pointer.Transaction
	// Supervisor may be nil.
	Supervisor Supervisor

	// BeforeCommit, if set, runs before the transaction is sent, when the versions of GetResult are known. Its error ends the attempt.
	BeforeCommit func() error
	// WaitsForBlocks keeps the transaction from being sent, and BeforeCommit from running, while its blocks are stored.
	WaitsForBlocks bool
	// Merger, if not nil, shortens the log of its directory in the background, so that the change stores only that directory's root.
	Merger *LogMerger
	// IsContended reports a change of a directory with many writers, or of a file in one. Its roots go to fast holders.
	IsContended bool

	snapshot  *Snapshot
	drafts    map[id.Identity]*draft
	order     []*draft
	upload    storage.Upload   // the blocks that the change itself stores
	uploads   []storage.Upload // every upload that must be durable before the commit
	guards    map[string]Guard // by record key
	isSteered bool             // see steerRoot
	// sendTime is when the root of a steered save is sent to its holders. It is zero once the save has been measured.
	sendTime time.Time
	// storedRoots has what UseStoredRoot was given.
	storedRoots map[id.Identity]StoredRoot
	// lookedUpNames is nil unless AllowMerges was called.
	lookedUpNames map[entryKey]bool
}

// draft is the next version of one identity.
type draft struct {
	base    Node
	root    *version.Root // nil: deleted
	entries map[string]version.Entry
	result  Node // set by the commit
	// removals has what RecordRemoval was given.
	removals []version.Removal
	// keepsOtherParts, which the commit sets, reports a directory whose permissions and other entries are those of base.
	keepsOtherParts bool
}

// Load returns the node of identity, with this change's drafts applied. The Pointer of a drafted node is that of
// the version that it replaces, and the Content of a drafted directory excludes the drafted entries.
func (c *Change) Load(ctx context.Context, identity id.Identity) (Node, error) {
	if drafted := c.drafts[identity]; drafted != nil {
		return Node{Identity: identity, Pointer: drafted.base.Pointer, Root: drafted.root}, nil
	}
	return c.snapshot.Load(ctx, identity)
}

// AssumeVersion makes the change use next as the version of identity, which it has not loaded. That is the result of
// a transaction which has not committed yet. Like any other, the assumption becomes a condition.
func (c *Change) AssumeVersion(identity id.Identity, next id.Version) {
	c.snapshot.addRead(identity, pointer.Pointer{Version: next})
}

// Preload loads identities in one batch, so that later calls of Load need no I/O.
func (c *Change) Preload(ctx context.Context, identities []id.Identity) error {
	_, err := c.snapshot.LoadSurviving(ctx, identities)
	return err
}

// LookupEntry returns the entry that name has in directory, with this change's drafts applied. A missing name
// gives an entry with a zero Identity.
func (c *Change) LookupEntry(ctx context.Context, directory Node, name string) (version.Entry, error) {
	if err := RequireDirectory(directory); err != nil {
		return version.Entry{}, err
	}
	if c.lookedUpNames != nil {
		c.lookedUpNames[entryKey{directory.Identity, name}] = true
	}
	if drafted := c.drafts[directory.Identity]; drafted != nil {
		if entry, isEdited := drafted.entries[name]; isEdited {
			return entry, nil
		}
	}
	entry, _, err := c.snapshot.tree.Versions.LookupEntry(ctx, directory.Root.Content, name)
	return entry, ClassifyBlockError(err)
}

// Lookup is LookupEntry followed by Load. A missing name gives a node that does not exist.
func (c *Change) Lookup(ctx context.Context, directory Node, name string) (Node, error) {
	entry, err := c.LookupEntry(ctx, directory, name)
	if err != nil || entry.Identity.IsZero() {
		return Node{}, err
	}
	if c.drafts[entry.Identity] == nil {
		return c.snapshot.loadEntry(ctx, directory, entry)
	}
	node, err := c.Load(ctx, entry.Identity)
	return c.snapshot.tree.completeEntry(node, directory, entry), err
}

// List is Snapshot.List without this change's drafts. Each child becomes a condition of the transaction.
func (c *Change) List(ctx context.Context, directory Node, after string, limit int) ([]Child, error) {
	return c.snapshot.List(ctx, directory, after, limit)
}

// IsEmptyDirectory reports whether directory has no entries, with this change's drafts applied.
func (c *Change) IsEmptyDirectory(ctx context.Context, directory Node) (bool, error) {
	entryCount := directory.Root.Content.Size
	if drafted := c.drafts[directory.Identity]; drafted != nil {
		for name, entry := range drafted.entries {
			_, wasPresent, err := c.snapshot.tree.Versions.LookupEntry(ctx, directory.Root.Content, name)
			if err != nil {
				return false, ClassifyBlockError(err)
			}
			if !entry.Identity.IsZero() {
				return false, nil
			}
			if wasPresent {
				entryCount--
			}
		}
	}
	return entryCount == 0, nil
}

// Create drafts the first version of root.Identity, which must be new, and takes ownership of root. It sets the
// sequence numbers, the change time and the author.
func (c *Change) Create(root *version.Root) Node {
	root.Sequence, root.ContentSequence, root.Parent = 1, 1, id.Version{}
	c.stamp(root)
	c.addDraft(&draft{base: Node{Identity: root.Identity}, root: root})
	return Node{Identity: root.Identity, Root: root}
}

// Modify drafts the next version of node, and returns it for the caller to edit. Slices in it are shared with the
// previous version. node may come from another snapshot: the transaction then requires that it is still current.
// A changed Content gets a new ContentSequence at the commit.
func (c *Change) Modify(node Node) *version.Root {
	drafted := c.drafts[node.Identity]
	if drafted == nil {
		return c.addDraft(&draft{base: node, root: new(c.PreviewNext(node))}).root
	}
	c.stamp(drafted.root)
	return drafted.root
}

// PreviewNext returns a copy of what Modify would return, and drafts nothing.
func (c *Change) PreviewNext(node Node) (next version.Root) {
	if drafted := c.drafts[node.Identity]; drafted != nil {
		next = *drafted.root
	} else {
		next = *node.Root
		next.Sequence, next.Parent, next.Replaced = node.Root.Sequence+1, node.Pointer.Version, id.Version{}
		// Programs remember the sequence numbers of the versions that a restore of the ring has lost. None exceeds its commit index.
		if restoredIndex := c.snapshot.tree.Ring.GetRestoredIndex(); node.Pointer.Index < restoredIndex {
			next.Sequence = max(next.Sequence, uint64(restoredIndex))
		}
	}
	c.stamp(&next)
	return next
}

// SetDelegation drafts the delegation of directory, which may be nil. By itself that changes neither a time nor the author.
func (c *Change) SetDelegation(directory Node, delegation *version.Delegation) {
	if c.drafts[directory.Identity] == nil {
		root, previous := c.Modify(directory), directory.Root
		root.ChangeTime, root.Author, root.Host = previous.ChangeTime, previous.Author, previous.Host
	}
	c.drafts[directory.Identity].root.Delegation = delegation
}

// Delete drafts the deletion of node. It changes no directory.
func (c *Change) Delete(node Node) {
	drafted := c.drafts[node.Identity]
	if drafted == nil {
		drafted = c.addDraft(&draft{base: node})
	}
	drafted.root, drafted.entries = nil, nil
}

// SetEntry drafts an entry of directory and updates its modification time. A zero entry.Identity removes the name.
// The caller maintains link counts.
func (c *Change) SetEntry(directory Node, entry version.Entry) {
	c.Modify(directory).ModifyTime = c.Time
	drafted := c.drafts[directory.Identity]
	if drafted.entries == nil {
		drafted.entries = make(map[string]version.Entry)
	}
	drafted.entries[entry.Name] = entry
}

// GetUpload returns the upload for blocks that belong to this attempt alone. The change closes it.
func (c *Change) GetUpload() storage.Upload {
	if c.upload == nil {
		c.upload = c.snapshot.tree.NewUpload()
		c.RequireUpload(c.upload)
	}
	return c.upload
}

// RequireUpload makes the commit wait until the blocks of upload, which may be nil, are durable.
func (c *Change) RequireUpload(upload storage.Upload) {
	if upload != nil {
		c.uploads = append(c.uploads, upload)
	}
}

// RequireSource makes the commit conditional on index, if not zero, being retained.
func (c *Change) RequireSource(index id.CommitIndex) {
	if index != 0 && (c.Transaction.SourceIndex == 0 || index < c.Transaction.SourceIndex) {
		c.Transaction.SourceIndex = index
	}
}

// GetResult returns the committed node of an identity that this change drafted.
func (c *Change) GetResult(identity id.Identity) Node {
	if drafted := c.drafts[identity]; drafted != nil {
		return drafted.result
	}
	return Node{}
}

// GetDraftedEntry returns the last entry that SetEntry was given for name, or else a zero one.
func (c *Change) GetDraftedEntry(directory id.Identity, name string) version.Entry {
	if drafted := c.drafts[directory]; drafted != nil {
		return drafted.entries[name]
	}
	return version.Entry{}
}

func (c *Change) stamp(root *version.Root) {
	root.Nonce = 0
	root.ChangeTime, root.Author, root.Host, root.Annotation = c.Time, c.Author.User, c.Author.Host, nil
}

func (c *Change) addDraft(drafted *draft) *draft {
	c.drafts[drafted.base.Identity] = drafted
	c.order = append(c.order, drafted)
	return drafted
}

// storeDraft stores the blocks of a draft and sets the version of its result.
func (c *Change) storeDraft(ctx context.Context, drafted *draft) error {
	drafted.result = Node{Identity: drafted.base.Identity, Root: drafted.root}
	root, versions := drafted.root, c.snapshot.tree.Versions
	if root == nil {
		return nil
	}
	var err error
	drafted.keepsOtherParts = drafted.changesOnlyEntries()
	if len(drafted.entries) > 0 {
		if root.Content, err = c.editEntries(ctx, drafted); err != nil {
			return ClassifyBlockError(err)
		}
	}
	if drafted.base.Exists() && !root.Content.Equal(drafted.base.Root.Content) {
		root.ContentSequence = root.Sequence
	}
	if c.adoptStoredRoot(drafted) {
		return nil
	}
	c.steerRoot(drafted)
	drafted.result.Pointer.Version, err = versions.PutRoot(ctx, c.GetUpload(), root)
	return err
}

// storeDrafts stores the drafts of a large change in parallel; see journal/transfers.md.
func (c *Change) storeDrafts(ctx context.Context, drafts []*draft) (err error) {
	const draftsPerGoroutine, maxGoroutineCount = 512, 8
	if len(drafts) <= draftsPerGoroutine {
		for index := 0; index < len(drafts) && err == nil; index++ {
			err = c.storeDraft(ctx, drafts[index])
		}
		return err
	}
	c.GetUpload() // creates the upload before the goroutines share it
	var group errgroup.Group
	group.SetLimit(maxGoroutineCount)
	for chunk := range slices.Chunk(drafts, draftsPerGoroutine) {
		group.Go(func() error { return c.storeDrafts(ctx, chunk) })
	}
	return group.Wait()
}

// buildTransaction stores the drafts, and completes Transaction with their swaps and the read set.
func (c *Change) buildTransaction(ctx context.Context) error {
	if size := len(c.order) + len(c.snapshot.identities); size > 2*pointer.MaxTransactionSize {
		return errkind.TooLarge.Errorf("the change writes %d files and directories and reads %d; the limit is %d", len(c.order), len(c.snapshot.identities), pointer.MaxTransactionSize)
	}
	c.annotateDrafts()
	c.Transaction.Directories = c.listChangedDirectories()
	if count := len(c.order); count > 0 && count <= maxCorkedDrafts {
		c.GetUpload().Cork()
		defer c.uncorkUpload()
	}
	if err := c.storeDrafts(ctx, c.order); err != nil {
		return err
	}
	c.appendSwapsAndConditions()
	return nil
}

// uncorkUpload sends the change's own blocks. If it waits for no others, the transaction can go to the leader at once.
func (c *Change) uncorkUpload() {
	var ticket receipt.Ticket
	awaitsOtherBlocks := slices.ContainsFunc(c.uploads, func(upload storage.Upload) bool { return upload != c.upload && !upload.IsDurable() })
	if c.isSteered && !awaitsOtherBlocks && c.joinSaveGroup() {
		return
	}
	if !c.WaitsForBlocks && !awaitsOtherBlocks {
		ticket = c.snapshot.tree.NewTicket(len(c.Transaction.Operations) > 1)
	}
	if copies := c.upload.Uncork(ticket); copies != 0 {
		c.Transaction.UnsyncedBlocks = &pointer.UnsyncedBlocks{Ticket: ticket, Copies: copies, Wait: c.upload.Wait}
	}
}

func (c *Change) appendSwapsAndConditions() {
	for _, drafted := range c.order {
		swap := pointer.Swap{Identity: drafted.base.Identity, Expected: drafted.base.Pointer.Version, New: drafted.result.Pointer.Version}
		if swap.Expected != swap.New {
			c.Transaction.Swaps = append(c.Transaction.Swaps, swap)
			if drafted.keepsOtherParts {
				c.Transaction.EntryChanges = append(c.Transaction.EntryChanges, drafted.newEntryChange())
			}
		}
	}
	for position, identity := range c.snapshot.identities {
		// A draft without a swap deletes an identity that had no version, and a concurrent create may give it one.
		if drafted := c.drafts[identity]; drafted == nil || drafted.base.Pointer.Version == drafted.result.Pointer.Version {
			condition := pointer.Condition{Identity: identity, Expected: c.snapshot.pointers[position].Version}
			c.Transaction.Conditions = append(c.Transaction.Conditions, condition)
		}
	}
}
