package history

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// restoreBatchSize is the number of changes up to which a restore is one transaction.
	restoreBatchSize = 25_000
	// maxRestoreEntries also counts the directories that only lead to changes.
	maxRestoreEntries = 90_000

	blocksPerConfirmation = 1024
)

// RestoreOptions selects what Restore does.
type RestoreOptions struct {
	// Current is the commit index of the tree to replace. A file that changed after it fails the restore with
	// errkind.Stale. Source is the commit index to restore from.
	Current, Source id.CommitIndex
	// KeepsAdded leaves in place what did not exist at Source.
	KeepsAdded bool
	// OnCommit is called after each transaction.
	OnCommit func(bulk.Result) error
}

// Restore makes a path what it was at an earlier commit index, by new versions that share the blocks of the old ones.
func (h *History) Restore(ctx context.Context, request Request, options RestoreOptions) error {
	r := &restoration{History: h, Request: request, RestoreOptions: options, linkPaths: map[id.Identity]string{},
		batch: bulk.Batch{Namespace: h.namespace, Credentials: request.Credentials, Path: request.Path, SourceIndex: options.Source}}
	err := request.runStep(ctx, r.clearLostRoot)
	if err == nil {
		err = request.runStep(ctx, func(ctx context.Context) (err error) {
			request.Path, err = h.checkSource(ctx, request, r.RestoreOptions)
			return err
		})
		r.Path, r.batch.Path = request.Path, request.Path
	}
	if err == nil {
		err = r.findParents(ctx)
	}
	if err == nil {
		err = h.Diff(ctx, request, r.Current, options.Source, Visitor{
			Enter: func(pair *Pair) error { return r.enterPair(ctx, pair) },
			Leave: r.leaveDirectory,
		})
	}
	if err == nil { // Without a ring majority, even a restore that changes nothing is refused.
		err = request.runStep(ctx, h.tree.Ring.CheckWritable)
	}
	if err != nil {
		return err
	}
	return r.commitBatch(ctx)
}

// checkSource refuses a restore that would only delete the path, which is more likely a mistaken time. It returns the path
// with the missing target of a symlink in that symlink's place.
func (h *History) checkSource(ctx context.Context, request Request, options RestoreOptions) (string, error) {
	top, err := h.resolvePair(ctx, request, options.Current, options.Source)
	if err == nil && !top.To.Exists() {
		return "", errkind.NotFound.Errorf("%q did not exist at @%d; `pumalo log` shows when it did", request.Path, options.Source)
	}
	if err == nil && top.isRetargeted {
		return "", newRetargetedError(request.Path, options.Source)
	}
	return top.trackedText, err
}

func newRetargetedError(restoredPath string, source id.CommitIndex) error {
	return errkind.Invalid.Errorf("%q: a symlink on the path led to another directory at @%d; restore the symlink, or give the path without it", restoredPath, source)
}

// findParents gives the batch the versions of the missing parents, so that a private directory returns as one. It refuses a
// path that followed a symlink which is now missing, because a directory would take the symlink's name.
func (r *restoration) findParents(ctx context.Context) error {
	for request := r.Request; ; {
		parentPath, name := path.Split(request.Path)
		if request.Path = strings.TrimRight(parentPath, "/"); request.Path == "" {
			return nil
		}
		var parent Pair
		err := r.runStep(ctx, func(ctx context.Context) (err error) {
			parent, err = r.resolvePair(ctx, request, r.Current, r.Source)
			return err
		})
		if err != nil || parent.From.Exists() {
			return err
		}
		if parent.To.Exists() && parent.To.Root.Kind == version.KindSymlink {
			return newRetargetedError(r.Path, r.Source)
		}
		if name == "" { // The path ends with a slash, so parent is the restored directory itself.
			continue
		}
		var template *version.Root
		if parent.To.IsDirectory() {
			if template = new(*parent.To.Root); !r.Credentials.CanObtainReadAccess(template) {
				template.Xattrs = nil
				acl.Copy(template, parent.To.Root)
			}
		}
		r.batch.Parents = append(r.batch.Parents, template)
	}
}

// findUnchangedLinks adds to linkPaths the names of linked files that need no restore, which the comparison omits. It runs
// only once such a file has lost a name without getting a version, by the rename of a directory.
func (r *restoration) findUnchangedLinks(ctx context.Context, source tree.Node) error {
	if r.hasUnchangedLinks {
		return nil
	}
	var current tree.Node
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		current, err = r.tree.AtCurrent(r.Current).Load(ctx, source.Identity)
		return err
	})
	if err != nil || current.Pointer.Version != source.Pointer.Version {
		return err
	}
	r.hasUnchangedLinks = true
	return r.Diff(ctx, r.Request, r.Current, r.Source, Visitor{IncludesUnchanged: true, Enter: func(pair *Pair) error {
		if !pair.To.Exists() || !pair.From.Exists() {
			return fs.SkipDir
		}
		if !pair.IsDirectory() && pair.To.Root.LinkCount > 1 && pair.From.Pointer.Version == pair.To.Pointer.Version {
			r.linkPaths[pair.To.Identity] = pair.Path
		}
		return nil
	}})
}

// restoration turns the pairs of the current tree (From) and the source (To) into batches.
type restoration struct {
	*History
	Request
	RestoreOptions
	batch bulk.Batch
	// openDirectories has the index in the batch of each directory that has been entered and not left.
	openDirectories []int
	// linkPaths has the first restored path of each source file with several names.
	linkPaths         map[id.Identity]string
	hasUnchangedLinks bool
	changeCount       int // of the batch
	// isAtomic keeps all changes in one batch.
	isAtomic bool
	// unconfirmed has the batch's files whose blocks a replaced ring may have collected.
	unconfirmed []sourceFile
}

type sourceFile struct {
	path    string
	version id.Version
	content version.Content
}

func (r *restoration) enterPair(ctx context.Context, pair *Pair) error {
	if r.KeepsAdded && !pair.To.Exists() {
		return fs.SkipDir
	}
	source := pair.To.Root
	if pair.IsUnreadable || (source != nil && !r.canCopyVersion(pair)) {
		return errkind.AccessDenied.Errorf("%q: permission denied: a restore must be able to read it", path.Join(r.Path, pair.Path))
	}
	if err := r.clearLostDirectory(ctx, pair); err != nil {
		return err
	}
	isChange := !pair.From.IsDirectory() || !pair.To.IsDirectory() || !pair.From.Root.HasSameAttributes(source)
	if !r.isAtomic && (isChange && r.changeCount >= restoreBatchSize || len(r.batch.Entries) >= maxRestoreEntries) {
		if err := r.commitBatch(ctx); err != nil {
			return err
		}
	}
	if isChange {
		r.changeCount++
	}
	if source != nil && source.Kind == version.KindFile && r.Source < r.tree.Ring.GetRestoredIndex() {
		if _, isInline := source.Content.GetInline(); !isInline {
			r.unconfirmed = append(r.unconfirmed, sourceFile{path.Join(r.Path, pair.Path), pair.To.Pointer.Version, source.Content})
		}
	}
	entry := bulk.Entry{Depth: pair.Depth, Name: pair.Name, Template: source}
	if pair.From.Exists() {
		entry.Base = namespace.GetBase(pair.From)
	}
	switch {
	case pair.IsDirectory():
		r.openDirectories = append(r.openDirectories, len(r.batch.Entries))
		if entry.IsIncomplete = true; source == nil {
			entry.Action = bulk.Enter
		}
	case source == nil:
		entry.Action = bulk.Remove
	case source.LinkCount > 1:
		if err := r.findUnchangedLinks(ctx, pair.To); err != nil {
			return err
		}
		entry.Size = source.Content.Size
		if entry.LinkPath = r.linkPaths[source.Identity]; entry.LinkPath == "" {
			r.linkPaths[source.Identity] = pair.Path
		}
	}
	r.batch.Entries = append(r.batch.Entries, entry)
	return nil
}

// canCopyVersion reports whether the caller, who may own the copy, can read the content and extended attributes of the source.
func (r *restoration) canCopyVersion(pair *Pair) bool {
	source := pair.To.Root
	if source.Kind == version.KindFile {
		return pair.CanReadTo(r.Credentials)
	}
	return len(namespace.ListXattrs(r.Credentials, source)) == 0 || (pair.grants[1]&namespace.AccessRead != 0 && r.Credentials.CanObtainReadAccess(source))
}

func (r *restoration) leaveDirectory(pair *Pair) error {
	index := r.openDirectories[pair.Depth]
	r.openDirectories = r.openDirectories[:pair.Depth]
	entry := &r.batch.Entries[index]
	entry.IsIncomplete = false
	switch {
	case entry.Action == bulk.Enter:
		r.batch.Entries = append(r.batch.Entries, bulk.Entry{Depth: entry.Depth, Name: entry.Name, Action: bulk.Remove, Base: entry.Base})
	case index == len(r.batch.Entries)-1 && pair.From.Pointer.Version == pair.To.Pointer.Version:
		r.batch.Entries = r.batch.Entries[:index] // nothing in it has changed
		r.batch.OpenDirectories = r.batch.OpenDirectories[:min(index, len(r.batch.OpenDirectories))]
	}
	return nil
}

// confirmSources refuses a version with a block that no peer stores. A restored ring lists the versions that were collected after
// its backup, and a copy of one would be unreadable. A cache, or a peer that missed the collection, can have some of the blocks.
func (r *restoration) confirmSources(ctx context.Context) error {
	var hashes []id.Hash
	var paths []string // by index in hashes
	for index, file := range r.unconfirmed {
		addBlock := func(hash id.Hash, _ bool) bool {
			hashes, paths = append(hashes, hash), append(paths, file.path)
			return true
		}
		addBlock(id.Hash(file.version), false)
		err := r.runStep(ctx, func(ctx context.Context) error {
			return r.tree.Versions.WalkContent(ctx, file.content, version.Visitor{VisitBlock: addBlock, HandleError: func(_ id.Hash, err error) error {
				return fmt.Errorf("%q at @%d: %w", file.path, r.Source, tree.ClassifyBlockError(err))
			}})
		})
		for err == nil && (len(hashes) >= blocksPerConfirmation || len(hashes) > 0 && index == len(r.unconfirmed)-1) {
			count := min(len(hashes), blocksPerConfirmation)
			err = r.runStep(ctx, func(ctx context.Context) error { return r.confirmBlocks(ctx, hashes[:count], paths) })
			hashes, paths = hashes[count:], paths[count:]
		}
		if err != nil {
			return err
		}
	}
	r.unconfirmed = nil
	return nil
}

// confirmBlocks fails unless each of hashes has a holder. paths has the file of each.
func (r *restoration) confirmBlocks(ctx context.Context, hashes []id.Hash, paths []string) error {
	holders, err := r.tree.Blocks.FindHolders(ctx, hashes)
	for index := 0; index < len(holders) && err == nil; index++ {
		if len(holders[index]) == 0 {
			err = errkind.Unavailable.Errorf("%q: no reachable peer stores its version at @%d, which may have been collected after the ring's backup",
				paths[index], r.Source)
		}
	}
	return err
}

// commitBatch commits the entries so far, and starts the next batch with the open directories.
func (r *restoration) commitBatch(ctx context.Context) error {
	if len(r.batch.Entries) == 0 {
		return nil
	}
	if err := r.confirmSources(ctx); err != nil {
		return err
	}
	var result bulk.Result
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		result, err = r.batch.Commit(ctx)
		return err
	})
	if err != nil {
		return err
	}
	r.batch.Entries = slices.DeleteFunc(r.batch.Entries, func(entry bulk.Entry) bool { return !entry.IsIncomplete })
	r.batch.OpenDirectories, r.changeCount = result.OpenDirectories, 0
	for depth := range r.openDirectories {
		r.openDirectories[depth] = depth
	}
	return r.OnCommit(result)
}
