package namespace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A conflict is a version that no identity points to. A ring record pins it for the retention period. The ring holds
// no names, so the path, the reason and the winner are extended attributes of that version, in name order.
const (
	conflictKeyPrefix       = "conflict/"
	conflictAuthorKeyPrefix = "conflict-author/"
	fileXattr               = "pumalo.conflict.file" // only for ConflictOverwritten
	pathXattr               = "pumalo.conflict.path"
	reasonXattr             = "pumalo.conflict.reason"
	sizeXattr               = "pumalo.conflict.size" // only if the version lacks the content
	winnerHostXattr         = "pumalo.conflict.winner-host"
	winnerUserXattr         = "pumalo.conflict.winner-user"
)

// authorSearchTimeout limits the wait for an expired version, which is unavailable while any peer is absent.
const authorSearchTimeout = 5 * time.Second

// ConflictReason says why content is not that of its file.
type ConflictReason string

// The reasons. Their values are stored, and appear in `pumalo conflicts --json`.
const (
	ConflictStale       ConflictReason = "stale"       // someone else saved or deleted the file first
	ConflictLockLost    ConflictReason = "lock_lost"   // a lock of the writer had expired
	ConflictCheckedOut  ConflictReason = "checked_out" // another user checked the file out while it was open
	ConflictQuota       ConflictReason = "quota"       // a quota had no room
	ConflictNoSpace     ConflictReason = "no_space"    // the disks had no room
	ConflictDenied      ConflictReason = "denied"      // the writer lacked a permission
	ConflictKilled      ConflictReason = "killed"      // the writer died of a signal
	ConflictStopped     ConflictReason = "stopped"     // the peer stopped while the file was open
	ConflictFailed      ConflictReason = "failed"      // the cluster did not confirm the save
	ConflictOverwritten ConflictReason = "overwritten" // a program that may not have read the content replaced it
)

// Conflict describes content that was not saved, or that may have been overwritten unread.
type Conflict struct {
	Reason  ConflictReason
	Path    string
	Time    time.Time
	Version id.Version // holds the content; zero in the result of ListConflicts if that was not kept
	Size    int64
	Author  tree.Author
	// Winner saved instead, and is zero if nobody did. WinnerVersion is zero also for ConflictOverwritten.
	WinnerVersion id.Version
	Winner        tree.Author
}

// ConflictDraft is a conflict that is still to be listed. Listing it twice with one content gives one record.
type ConflictDraft struct {
	// Root has no content, and Size is that of the unsaved file.
	Root *version.Root
	Size int64
	// SourceIdentities are the files whose purge drops the conflict. The first is its own file, or zero.
	SourceIdentities []id.Identity
	// IsSelfContained states that the content takes no block from a version of that file.
	IsSelfContained bool
	// OpenIndex, if not zero, is a commit index from when the file was opened at its path. A later purge of that path drops
	// the conflict of a new file, which the ring may never have had.
	OpenIndex id.CommitIndex
}

// GetPath returns the path of the unsaved file.
func (d ConflictDraft) GetPath() string { return decodeConflict(d.Root).Path }

// KeepUnsavedContent lists the content of request as a conflict of its author, and returns the version that holds it.
// winner is the version that is current instead, if any.
func (n *Namespace) KeepUnsavedContent(ctx context.Context, credentials *Credentials, request SaveRequest, reason ConflictReason, winner tree.Node) (id.Version, error) {
	return n.CommitConflict(ctx, n.DraftConflict(credentials, request, reason, winner), request.Content, request.Upload, request.SourceIndex)
}

// DraftConflict is the part of KeepUnsavedContent that needs no network.
func (n *Namespace) DraftConflict(credentials *Credentials, request SaveRequest, reason ConflictReason, winner tree.Node) ConflictDraft {
	root := n.newConflictRoot(request.Path, reason, version.Content{}, n.GetAuthor(credentials))
	root.Parent, root.Replaced = request.Replaces.Pointer.Version, winner.Pointer.Version
	root.Mode, root.UID, root.GID = 0o400, credentials.UID, credentials.GID
	// A partial write keeps the other bytes of the file, which write permission alone must not disclose.
	if base := request.Replaces.Root; base != nil && !credentials.CanObtainReadAccess(base) {
		root.Mode = 0
	}
	if winner.Exists() {
		setWinner(root, tree.Author{User: winner.Root.Author, Host: winner.Root.Host})
	}
	sources := append([]id.Identity{request.Replaces.Identity}, request.SourceIdentities...)
	return ConflictDraft{Root: root, Size: request.Content.Size, SourceIdentities: sources}
}

// CommitConflict lists draft, and returns the version that holds content. upload and sourceIndex are as in SaveRequest.
func (n *Namespace) CommitConflict(
	ctx context.Context, draft ConflictDraft, content version.Content, upload storage.Upload, sourceIndex id.CommitIndex,
) (id.Version, error) {
	root := *draft.Root
	root.Content, draft.Root = content, &root
	return n.commitConflictRoot(ctx, draft, func(change *tree.Change) {
		if upload == nil { // The content is stored already, so a full cluster need only take the root block.
			change.GetUpload().UseReserve()
		}
		change.RequireUpload(upload)
		change.RequireSource(sourceIndex)
	}, getConflictKeyPrefix(root.UID))
}

// CommitConflictWithoutContent lists only the description of draft. That succeeds on a full cluster too.
func (n *Namespace) CommitConflictWithoutContent(ctx context.Context, draft ConflictDraft) error {
	root := *draft.Root
	root.Xattrs = append(slices.Clone(root.Xattrs), version.Xattr{Name: sizeXattr, Value: strconv.AppendInt(nil, draft.Size, 10)})
	slices.SortFunc(root.Xattrs, func(first, second version.Xattr) int { return cmp.Compare(first.Name, second.Name) })
	draft.Root, draft.IsSelfContained = &root, true
	_, err := n.commitConflictRoot(ctx, draft, func(change *tree.Change) { change.GetUpload().UseReserve() }, getConflictKeyPrefix(root.UID))
	return err
}

// RecordOverwrite lists overwritten, which was current at sourceIndex, as a conflict of its author and of the user who
// replaces it.
func (n *Namespace) RecordOverwrite(ctx context.Context, credentials *Credentials, path string, overwritten tree.Node, sourceIndex id.CommitIndex) error {
	previous, author := overwritten.Root, n.findContentAuthor(ctx, overwritten.Root)
	root := n.newConflictRoot(path, ConflictOverwritten, previous.Content, author)
	root.Xattrs = slices.Insert(root.Xattrs, 0, version.Xattr{Name: fileXattr, Value: overwritten.Identity[:]})
	root.Parent, root.Mode, root.UID, root.GID = overwritten.Pointer.Version, previous.Mode&0o444, previous.UID, previous.GID
	setWinner(root, n.GetAuthor(credentials))
	if acl.Store(root, acl.AccessName, acl.GetStored(previous, acl.AccessName)); acl.HasAny(root) && root.Mode&0o070 == 0 {
		root.Mode &^= acl.GetPermissions(previous).FindDeniedMode() // An empty mask disables the entries.
	}
	draft := ConflictDraft{Root: root, SourceIdentities: []id.Identity{overwritten.Identity}}
	_, err := n.commitConflictRoot(ctx, draft, func(change *tree.Change) { change.RequireSource(sourceIndex) },
		getConflictKeyPrefix(credentials.UID), getAuthorKeyPrefix(author.User))
	return err
}

// findContentAuthor passes over the versions that changed only attributes or names, as far as their predecessors are readable.
func (n *Namespace) findContentAuthor(ctx context.Context, root *version.Root) tree.Author {
	ctx, cancel := context.WithTimeout(ctx, authorSearchTimeout)
	defer cancel()
	for root.ContentSequence != root.Sequence && !root.Parent.IsZero() && ctx.Err() == nil {
		parent, err := n.Tree.Versions.LoadRoot(ctx, root.Parent)
		if err != nil {
			break
		}
		root = parent
	}
	return tree.Author{User: root.Author, Host: root.Host}
}

// DescribeKeptContent adds the result of KeepUnsavedContent to the text of refusal, and leaves its kind.
func DescribeKeptContent(refusal error, kept id.Version, keepErr error) error {
	if keepErr != nil {
		return fmt.Errorf("%w; the refused content could not be kept: %v", refusal, keepErr) //nolint:errorlint // The kind stays that of refusal.
	}
	return fmt.Errorf("%w; the refused content is kept as version %s", refusal, kept)
}

func getConflictKeyPrefix(uid uint32) string { return fmt.Sprintf("%s%010d/", conflictKeyPrefix, uid) }

// getAuthorKeyPrefix is for an author who is known only by the name that a version records.
func getAuthorKeyPrefix(user string) string {
	hash := id.HashBlock([]byte(user))
	return fmt.Sprintf("%s%x/", conflictAuthorKeyPrefix, hash[:16])
}

func (n *Namespace) newConflictRoot(path string, reason ConflictReason, content version.Content, author tree.Author) *version.Root {
	now := n.Tree.Now()
	return &version.Root{
		Identity: id.NewIdentity(), Sequence: 1, ContentSequence: 1, Kind: version.KindFile, LinkCount: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Author: author.User, Host: author.Host, Content: content,
		Xattrs: []version.Xattr{{Name: pathXattr, Value: []byte(path[:min(len(path), MaxPathLength)])}, {Name: reasonXattr, Value: []byte(reason)}},
	}
}

func setWinner(root *version.Root, winner tree.Author) {
	root.Xattrs = append(root.Xattrs, version.Xattr{Name: winnerHostXattr, Value: []byte(winner.Host)}, version.Xattr{Name: winnerUserXattr, Value: []byte(winner.User)})
}

// commitConflictRoot stores the root of draft and pins it under each of keyPrefixes. prepare sets the conditions of the transaction.
func (n *Namespace) commitConflictRoot(
	ctx context.Context, draft ConflictDraft, prepare func(*tree.Change), keyPrefixes ...string,
) (kept id.Version, err error) {
	if err := n.conflictLimiter.admitConflict(ctx, n.Tree.Ring, keyPrefixes[0]); err != nil {
		return id.Version{}, err
	}
	retention, err := n.GetRetention(ctx)
	if err != nil {
		return id.Version{}, err
	}
	err = n.updateUnlessPurged(ctx, draft, func(change *tree.Change, successor id.Identity) (err error) {
		prepare(change)
		kept, err = n.Tree.Versions.PutRoot(ctx, change.GetUpload(), draft.Root)
		for _, prefix := range keyPrefixes {
			change.Transaction.RecordWrites = append(change.Transaction.RecordWrites, pointer.RecordWrite{
				Key: prefix + kept.String(), ExpectedRevision: pointer.AnyRevision, TimeToLive: retention, PinnedVersions: []id.Version{kept},
			})
		}
		if !successor.IsZero() {
			change.Transaction.RecordWrites = append(change.Transaction.RecordWrites, NewConflictSuccessorWrite(kept, successor, retention))
		}
		return err
	})
	return kept, err
}

// StoredConflict is a conflict with the root block of its version.
type StoredConflict struct {
	Conflict
	Root *version.Root
	// Index is the commit that listed it.
	Index id.CommitIndex
}

func (c StoredConflict) lacksContent() bool {
	return slices.ContainsFunc(c.Root.Xattrs, func(xattr version.Xattr) bool { return xattr.Name == sizeXattr })
}

// ListAllConflicts returns the conflicts of all users, repetitions included.
func (n *Namespace) ListAllConflicts(ctx context.Context) ([]StoredConflict, error) {
	return n.loadConflicts(ctx, conflictKeyPrefix)
}

func (n *Namespace) loadConflicts(ctx context.Context, keyPrefixes ...string) ([]StoredConflict, error) {
	var listings []pointer.Record
	var versions []id.Version
	for _, prefix := range keyPrefixes {
		records, err := n.Tree.Ring.ListRecords(ctx, prefix, false)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			for _, pinned := range record.PinnedVersions {
				listings, versions = append(listings, record), append(versions, pinned)
			}
		}
	}
	roots, err := n.Tree.Versions.LoadRoots(ctx, versions)
	conflicts := make([]StoredConflict, len(roots))
	for index, root := range roots {
		conflicts[index] = StoredConflict{decodeConflict(root), root, listings[index].Revision}
		conflicts[index].Time, conflicts[index].Version = listings[index].Time, versions[index]
	}
	return conflicts, tree.ClassifyBlockError(err)
}

// ListConflicts returns the conflicts of the user, or of all users for root, in no particular order.
func (n *Namespace) ListConflicts(ctx context.Context, credentials *Credentials) ([]Conflict, error) {
	prefixes := []string{conflictKeyPrefix}
	if !credentials.IsRoot() {
		prefixes = []string{getConflictKeyPrefix(credentials.UID), getAuthorKeyPrefix(credentials.User)}
	}
	conflicts, err := n.loadConflicts(ctx, prefixes...)
	// The kernel repeats a call that failed with ESTALE, and applications retry, so one save can be kept several times.
	var distinct []Conflict
	contents := make(map[Conflict][]version.Content)
	slices.SortFunc(conflicts, func(first, second StoredConflict) int { return second.Root.ChangeTime.Compare(first.Root.ChangeTime) })
	for _, conflict := range conflicts {
		if conflict.Root.ChangeTime.Before(conflict.Time) { // An outage delays the record.
			conflict.Time = conflict.Root.ChangeTime
		}
		if conflict.lacksContent() {
			conflict.Version = id.Version{}
		}
		if key := decodeConflict(conflict.Root); !slices.ContainsFunc(contents[key], conflict.Root.Content.Equal) {
			contents[key], distinct = append(contents[key], conflict.Root.Content), append(distinct, conflict.Conflict)
		}
	}
	return distinct, err
}

func decodeConflict(root *version.Root) Conflict {
	getText := func(name string) string {
		value, _ := findXattr(root, name)
		return string(value)
	}
	lostSize, _ := strconv.ParseInt(getText(sizeXattr), 10, 64)
	return Conflict{
		Reason: cmp.Or(ConflictReason(getText(reasonXattr)), ConflictStale), Path: getText(pathXattr), Size: max(root.Content.Size, lostSize),
		Author:        tree.Author{User: root.Author, Host: root.Host},
		WinnerVersion: root.Replaced, Winner: tree.Author{User: getText(winnerUserXattr), Host: getText(winnerHostXattr)},
	}
}
