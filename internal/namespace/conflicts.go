package namespace

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A refused save is a version that no identity points to. A ring record pins it for the retention period. The ring
// holds no names, so the path and the winner are extended attributes of that version, in name order.
const (
	conflictKeyPrefix = "conflict/"
	pathXattr         = "pumalo.conflict.path"
	winnerHostXattr   = "pumalo.conflict.winner-host"
	winnerUserXattr   = "pumalo.conflict.winner-user"
)

// RefusedSave describes content that lost to a concurrent save.
type RefusedSave struct {
	Path    string
	Time    time.Time
	Version id.Version // holds the refused bytes; at most its author and root may read it
	Size    int64
	Author  tree.Author
	// WinnerVersion and Winner are zero if the file had been deleted.
	WinnerVersion id.Version
	Winner        tree.Author
}

// KeepRefusedSave stores the content of request, which lost to winner, and returns the version that holds it.
func (n *Namespace) KeepRefusedSave(ctx context.Context, credentials *Credentials, request SaveRequest, winner tree.Node) (id.Version, error) {
	retention, err := n.GetRetention(ctx)
	if err != nil {
		return id.Version{}, err
	}
	now := n.Tree.Now()
	root := &version.Root{
		Identity: id.NewIdentity(), Sequence: 1, ContentSequence: 1, Parent: request.Replaces.Pointer.Version, Replaced: winner.Pointer.Version,
		Kind: version.KindFile, Mode: 0o400, UID: credentials.UID, GID: credentials.GID, LinkCount: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Author: credentials.User, Host: n.host, Content: request.Content,
		Xattrs: []version.Xattr{{Name: pathXattr, Value: []byte(request.Path[:min(len(request.Path), MaxPathLength)])}},
	}
	// A partial write keeps the other bytes of the file, which write permission alone must not disclose.
	if base := request.Replaces.Root; base != nil && !credentials.CanObtainReadAccess(base) {
		root.Mode = 0
	}
	if winner.Exists() {
		root.Xattrs = append(root.Xattrs,
			version.Xattr{Name: winnerHostXattr, Value: []byte(winner.Root.Host)},
			version.Xattr{Name: winnerUserXattr, Value: []byte(winner.Root.Author)})
	}
	var kept id.Version
	_, _, err = n.Tree.Update(ctx, func(change *tree.Change) (err error) {
		kept, err = n.Tree.Versions.PutRoot(ctx, change.GetUpload(), root)
		change.RequireUpload(request.Upload)
		change.RequireSource(request.SourceIndex)
		change.Transaction.RecordWrites = []pointer.RecordWrite{{
			Key: fmt.Sprintf("%s%010d/%s", conflictKeyPrefix, credentials.UID, kept), ExpectedRevision: pointer.AnyRevision,
			TimeToLive: retention, PinnedVersions: []id.Version{kept},
		}}
		return err
	})
	return kept, err
}

// ListRefusedSaves returns the refused saves of the user, or of all users for root, in no particular order.
func (n *Namespace) ListRefusedSaves(ctx context.Context, credentials *Credentials) ([]RefusedSave, error) {
	prefix := conflictKeyPrefix
	if !credentials.IsRoot() {
		prefix += fmt.Sprintf("%010d/", credentials.UID)
	}
	records, err := n.Tree.Ring.ListRecords(ctx, prefix, false)
	if err != nil {
		return nil, err
	}
	saves := make([]RefusedSave, 0, len(records))
	var versions []id.Version
	for _, record := range records {
		for _, pinned := range record.PinnedVersions {
			saves = append(saves, RefusedSave{Time: record.Time, Version: pinned})
			versions = append(versions, pinned)
		}
	}
	roots, err := n.Tree.Versions.LoadRoots(ctx, versions)
	if err != nil {
		return nil, tree.ClassifyBlockError(err)
	}
	// The kernel repeats a call that failed with ESTALE, and applications retry, so one save can be kept several times.
	var distinct []RefusedSave
	contents := make(map[RefusedSave][]version.Content)
	for index, root := range roots {
		getText := func(name string) string {
			value, _ := findXattr(root, name)
			return string(value)
		}
		save := &saves[index]
		save.Path, save.Size, save.Author = getText(pathXattr), root.Content.Size, tree.Author{User: root.Author, Host: root.Host}
		save.WinnerVersion, save.Winner = root.Replaced, tree.Author{User: getText(winnerUserXattr), Host: getText(winnerHostXattr)}
		key := RefusedSave{Path: save.Path, Size: save.Size, Author: save.Author, WinnerVersion: save.WinnerVersion}
		if !slices.ContainsFunc(contents[key], root.Content.Equal) {
			distinct, contents[key] = append(distinct, *save), append(contents[key], root.Content)
		}
	}
	return distinct, nil
}
