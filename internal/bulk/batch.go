// Package bulk changes many files below one path in one transaction, for publish, import, copy and restore. It enforces
// POSIX permissions, and replaces or removes only the content that its caller has seen.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// ErrDirectoryMoved ends an operation of several steps whose path has stopped naming the directory of its first step.
var ErrDirectoryMoved = errkind.Stale.Errorf("the directory was renamed, replaced or removed during the operation")

// errDryRun discards the drafts of a dry run.
var errDryRun = errors.New("dry run")

// Action is what an Entry does to its name.
type Action uint8

// The actions.
const (
	// Put creates the entry or replaces a file. An existing directory keeps its attributes, except as in MergePermissions.
	Put Action = iota
	// Enter changes nothing. It names an existing directory as the parent of the entries that follow.
	Enter
	// Remove removes a file, or a directory that earlier entries have emptied.
	Remove
	// Skip ignores the entry and those below it.
	Skip
)

// Entry is one name of a Batch.
type Entry struct {
	// Depth is 0 for the batch's path itself, whose Name is ignored. The parent of any other entry is the closest
	// earlier entry of a lower Depth.
	Depth  int
	Name   string
	Action Action

	// Base is the content that the entry replaces or removes, and is zero if the name must be unused. For a directory
	// that stays, it is only a hint of what to load.
	Base namespace.Base

	// Template has the kind, content and attributes to Put. If it is an earlier version, and so has an Identity, its
	// attributes also apply to an existing directory.
	Template *version.Root
	// Source is the file that a copy takes Template from, which then has no Identity.
	Source id.Identity
	// Size is that of a regular file, which is known before Template has its content.
	Size int64
	// LinkPath, if not empty, makes the entry a hard link to the file at that path below the batch's path.
	LinkPath string
	// IsIncomplete marks a directory to which a later batch adds entries. That batch sets its mode and times.
	IsIncomplete bool
	// ACLDeniedMode has the bits that the local file shows in its mode, and that Template lacks because of its ACL.
	ACLDeniedMode uint32
	// hasSourceDefaultACL states that the template of the entry's directory has a default ACL.
	hasSourceDefaultACL bool
	// MergePermissions, which may be nil, returns an existing directory with the mode, owner and ACLs that it is to have, or a refusal.
	MergePermissions func(current *version.Root) (*version.Root, error)

	// The rest is set by Compare.
	// contentRefusal, if not nil, refuses the entry unless its content is that of the file at its name, which then stays as it is.
	contentRefusal error
	// refusesAttributes extends contentRefusal to an entry that would change the permissions.
	refusesAttributes bool
	kept              keptAttributes
	// coversDirectory marks a directory that has no names besides those of the batch.
	coversDirectory bool
}

// Batch is a list of entries in depth-first order.
type Batch struct {
	Namespace   *namespace.Namespace
	Credentials *namespace.Credentials
	// Path is the destination. Its missing parents are created.
	Path    string
	Entries []Entry
	// Parents has the templates of the missing parents, innermost first. Any other gets ParentMode.
	Parents    []*version.Root
	ParentMode uint32
	// ParentDirectory, if not zero, must be the directory that has the last name of Path.
	ParentDirectory id.Identity
	// OpenDirectories is from the Result of the previous batch, whose incomplete directories are the first entries.
	OpenDirectories []id.Identity

	// Upload, which may be nil, holds the new blocks of the templates. SourceIndex is as in pointer.Transaction.
	Upload      storage.Upload
	SourceIndex id.CommitIndex
	// IsCopy states that the batch has a SourceIndex and is no restore, so that it counts in full against quotas.
	IsCopy bool
	// FinalName, if not empty, is an unused name beside the directory at Path, which the batch then renames to it.
	FinalName string
	// IsDryRun makes Commit return what it would do, with a zero Index, and change nothing.
	IsDryRun bool
	// SkipsRefusals commits the other entries when one is refused, instead of failing.
	SkipsRefusals bool
	// Message describes the commit in the change feed.
	Message string
	// Check, which may be nil, can refuse each attempt before its first draft.
	Check func(context.Context, *namespace.Change) error

	// linkedSources has, for each existing file with several names that a restore has kept, the identity of its source.
	linkedSources map[id.Identity]id.Identity
}

// Result describes a committed Batch.
type Result struct {
	Index                      id.CommitIndex // zero if nothing changed
	WrittenCount, RemovedCount int64          // of anything but directories
	UnchangedCount             int64
	Refusals                   map[int]error // by entry index, with SkipsRefusals
	// WrittenIndexes are the entries of WrittenCount.
	WrittenIndexes []int
	// CompleteDirectories has, by entry index, the directories that no later batch continues.
	CompleteDirectories map[int]id.Identity
	// OpenDirectories has the incomplete directories by depth, and zero for one that was left out.
	OpenDirectories []id.Identity
	// CoveredDirectories has, by entry index, the directories in which Compare found no other names than the batch's.
	CoveredDirectories map[int]id.Identity
	// ReplacesLink is set if a file with several names has lost one.
	ReplacesLink bool
}

// destination is the deepest existing directory on a batch's path, and the names that lead from it to that path.
type destination struct {
	directory tree.Node
	names     []string
	node      tree.Node // what the path names
}

func (b *Batch) resolveDestination(ctx context.Context, snapshot *tree.Snapshot, treePath string) (destination, error) {
	location, err := b.Namespace.ResolveAt(ctx, snapshot, b.Credentials, treePath, false)
	if parentPath, name := path.Split(strings.TrimRight(treePath, "/")); errors.Is(err, errkind.NotFound) && name != "" && name != ".." {
		parent, err := b.resolveDestination(ctx, snapshot, parentPath)
		return destination{directory: parent.directory, names: append(parent.names, name)}, err
	}
	if !location.Parent.Exists() {
		return destination{directory: location.Node, node: location.Node}, err
	}
	return destination{directory: location.Parent, names: []string{location.Name}, node: location.Node}, err
}

// getPath returns the path of an entry from the tree's root.
func (b *Batch) getPath(entryIndex int) string {
	names := make([]string, b.Entries[entryIndex].Depth+1)
	for _, entry := range b.Entries[:entryIndex+1] {
		if entry.Depth < len(names) {
			names[entry.Depth] = entry.Name
		}
	}
	names[0] = b.Path
	return path.Join(names...)
}

// isRefusal reports whether err concerns one entry, as opposed to the cluster.
func isRefusal(err error) bool {
	return !errors.Is(err, ErrDirectoryMoved) && slices.Contains([]errkind.Kind{errkind.Stale, errkind.Exists, errkind.NotDirectory, errkind.IsDirectory, errkind.AccessDenied,
		errkind.NotPermitted, errkind.CheckedOut, errkind.NameTooLong, errkind.ReadOnly, errkind.Invalid, errkind.TooLarge}, errkind.Of(err))
}

// Commit applies the batch as one transaction.
func (b *Batch) Commit(ctx context.Context) (Result, error) {
	var target destination
	err := b.Namespace.Tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		target, err = b.resolveDestination(ctx, snapshot, b.Path)
		if errors.Is(err, errkind.NotDirectory) && b.SourceIndex != 0 { // A restore may replace a file by a directory.
			target, err = b.resolveDestination(ctx, snapshot, strings.TrimRight(b.Path, "/"))
		}
		return err
	})
	if err != nil {
		return Result{}, err
	}
	if top := b.Entries[0]; top.Action == Put && top.Template.Kind == version.KindDirectory &&
		!top.Base.Identity.IsZero() && top.Base.Identity != target.node.Identity ||
		!b.ParentDirectory.IsZero() && (target.directory.Identity != b.ParentDirectory || len(target.names) != 1) {
		return Result{}, fmt.Errorf("%q: %w", b.Path, ErrDirectoryMoved)
	}
	// Starting below the parent keeps it out of the read set, so that changes to siblings never conflict.
	if top := b.Entries[0]; target.node.IsDirectory() && top.Action == Put && top.Template.Kind == version.KindDirectory {
		target.directory, target.names = target.node, nil
	}
	identities := []id.Identity{target.directory.Identity}
	for _, entry := range b.Entries {
		if entry.Action != Skip && !entry.Base.Identity.IsZero() {
			identities = append(identities, entry.Base.Identity)
		}
	}
	var attempt *application
	_, commit, err := b.Namespace.Update(ctx, b.Credentials, func(change *namespace.Change) error {
		change.AllowMerges()
		change.RequireUpload(b.Upload)
		if change.RequireSource(b.SourceIndex); b.SourceIndex != 0 && !b.IsCopy {
			change.MarkAsRestore()
		}
		for _, entry := range b.Entries {
			if entry.Template != nil {
				change.RequireUnpurged(entry.Template.Identity, entry.Source)
			}
		}
		if err := change.Preload(ctx, identities); err != nil {
			return err
		}
		if change.SetMessage(b.Message); b.Check != nil {
			if err := b.Check(ctx, change); err != nil {
				return err
			}
		}
		attempt = &application{Batch: b, change: change, keptIdentities: map[id.Identity]bool{}, leftOutPaths: map[string]bool{},
			hasLeftOutEntry: map[id.Identity]bool{},
			linkedSources:   map[id.Identity]id.Identity{},
			result:          Result{Refusals: map[int]error{}, CoveredDirectories: map[int]id.Identity{}, CompleteDirectories: map[int]id.Identity{}}}
		maps.Copy(attempt.linkedSources, b.linkedSources)
		err := attempt.applyEntries(ctx, target)
		if err == nil && b.FinalName != "" {
			err = attempt.renameTop(ctx)
		}
		if err == nil && b.IsDryRun {
			err = errDryRun
		}
		return err
	})
	if err != nil && !errors.Is(err, errDryRun) {
		return Result{}, err
	}
	attempt.result.Index, b.linkedSources = commit.Index, attempt.linkedSources
	return attempt.result, nil
}
