package namespace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A conflict is a version that no identity points to. A ring record pins it for the retention period. The ring holds
// no names, so the path, the reason and the winner are extended attributes of that version, in name order.
const (
	conflictKeyPrefix       = "conflict/"
	conflictAuthorKeyPrefix = "conflict-author/"
	pathXattr               = "pumalo.conflict.path"
	reasonXattr             = "pumalo.conflict.reason"
	winnerHostXattr         = "pumalo.conflict.winner-host"
	winnerUserXattr         = "pumalo.conflict.winner-user"
)

// ConflictReason says why content is not that of its file.
type ConflictReason string

// The reasons. Their values are stored, and appear in `pumalo conflicts --json`.
const (
	ConflictStale       ConflictReason = "stale"       // someone else saved or deleted the file first
	ConflictLockLost    ConflictReason = "lock_lost"   // a lock of the writer had expired
	ConflictCheckedOut  ConflictReason = "checked_out" // another user checked the file out while it was open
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
	Version id.Version // holds the content
	Size    int64
	Author  tree.Author
	// Winner saved instead, and is zero if nobody did. WinnerVersion is zero also for ConflictOverwritten.
	WinnerVersion id.Version
	Winner        tree.Author
}

// KeepUnsavedContent lists the content of request as a conflict of its author, and returns the version that holds it.
// winner is the version that is current instead, if any.
func (n *Namespace) KeepUnsavedContent(ctx context.Context, credentials *Credentials, request SaveRequest, reason ConflictReason, winner tree.Node) (id.Version, error) {
	root := n.newConflictRoot(request.Path, reason, request.Content, n.GetAuthor(credentials))
	root.Parent, root.Replaced = request.Replaces.Pointer.Version, winner.Pointer.Version
	root.Mode, root.UID, root.GID = 0o400, credentials.UID, credentials.GID
	// A partial write keeps the other bytes of the file, which write permission alone must not disclose.
	if base := request.Replaces.Root; base != nil && !credentials.CanObtainReadAccess(base) {
		root.Mode = 0
	}
	if winner.Exists() {
		setWinner(root, tree.Author{User: winner.Root.Author, Host: winner.Root.Host})
	}
	return n.commitConflict(ctx, root, request, getConflictKeyPrefix(credentials.UID))
}

// RecordOverwrite lists overwritten, which was current at sourceIndex, as a conflict of its author and of the user who
// replaces it.
func (n *Namespace) RecordOverwrite(ctx context.Context, credentials *Credentials, path string, overwritten tree.Node, sourceIndex id.CommitIndex) error {
	previous := overwritten.Root
	root := n.newConflictRoot(path, ConflictOverwritten, previous.Content, tree.Author{User: previous.Author, Host: previous.Host})
	root.Parent, root.Mode, root.UID, root.GID = overwritten.Pointer.Version, previous.Mode&0o444, previous.UID, previous.GID
	setWinner(root, n.GetAuthor(credentials))
	_, err := n.commitConflict(ctx, root, SaveRequest{Replaces: overwritten, SourceIndex: sourceIndex}, getConflictKeyPrefix(credentials.UID), getAuthorKeyPrefix(previous.Author))
	return err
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

// commitConflict stores root, whose blocks are those of request, and pins it under each of keyPrefixes.
func (n *Namespace) commitConflict(ctx context.Context, root *version.Root, request SaveRequest, keyPrefixes ...string) (kept id.Version, err error) {
	retention, err := n.GetRetention(ctx)
	if err != nil {
		return id.Version{}, err
	}
	_, _, err = n.Tree.Update(ctx, func(change *tree.Change) (err error) {
		kept, err = n.Tree.Versions.PutRoot(ctx, change.GetUpload(), root)
		change.RequireUpload(request.Upload)
		change.RequireSource(request.SourceIndex)
		change.RequireUnpurged(request.Replaces.Identity)
		change.RequireUnpurged(request.SourceIdentities...)
		for _, prefix := range keyPrefixes {
			change.Transaction.RecordWrites = append(change.Transaction.RecordWrites, pointer.RecordWrite{
				Key: prefix + kept.String(), ExpectedRevision: pointer.AnyRevision, TimeToLive: retention, PinnedVersions: []id.Version{kept},
			})
		}
		return err
	})
	return kept, err
}

// StoredConflict is a conflict with the root block of its version.
type StoredConflict struct {
	Conflict
	Root *version.Root
}

// ListAllConflicts returns the conflicts of all users, repetitions included.
func (n *Namespace) ListAllConflicts(ctx context.Context) ([]StoredConflict, error) {
	return n.loadConflicts(ctx, conflictKeyPrefix)
}

func (n *Namespace) loadConflicts(ctx context.Context, keyPrefixes ...string) ([]StoredConflict, error) {
	var times []time.Time
	var versions []id.Version
	for _, prefix := range keyPrefixes {
		records, err := n.Tree.Ring.ListRecords(ctx, prefix, false)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			for _, pinned := range record.PinnedVersions {
				times, versions = append(times, record.Time), append(versions, pinned)
			}
		}
	}
	roots, err := n.Tree.Versions.LoadRoots(ctx, versions)
	conflicts := make([]StoredConflict, len(roots))
	for index, root := range roots {
		conflicts[index] = StoredConflict{decodeConflict(root), root}
		conflicts[index].Time, conflicts[index].Version = times[index], versions[index]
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
	for _, conflict := range conflicts {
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
	return Conflict{
		Reason: cmp.Or(ConflictReason(getText(reasonXattr)), ConflictStale), Path: getText(pathXattr), Size: root.Content.Size,
		Author:        tree.Author{User: root.Author, Host: root.Host},
		WinnerVersion: root.Replaced, Winner: tree.Author{User: getText(winnerUserXattr), Host: getText(winnerHostXattr)},
	}
}
