package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// copyLimit bounds one transaction of a copy, and with it the memory. rootBytes counts inline content and extended attributes.
type copyLimit struct{ entryCount, rootBytes int }

var (
	// copyBatchLimit applies to a new directory, which is staged if it has more. journal/copies.md compares sizes.
	copyBatchLimit = copyLimit{entryCount: 10_000, rootBytes: 64 << 20}
	// copyMergeLimit applies to a copy into an existing directory, which one rename cannot publish.
	copyMergeLimit = copyLimit{entryCount: maxRestoreEntries, rootBytes: 512 << 20}

	errCopyNeedsStaging = errors.New("the copy exceeds one transaction")
	errPurgeDuringCopy  = errkind.Stale.Errorf("a purge has run during the copy, and may have removed a part of its source; repeat the copy")
)

// CopyOptions selects what Copy does.
type CopyOptions struct {
	// Source is the commit index to copy from, and Current that of the files that Overwrites replaces.
	Source, Current id.CommitIndex
	// IsFromPast allows a destination at or below the source.
	IsFromPast bool
	// Destination is the path of the copy. If it is a directory already, it receives the entries of the source.
	Destination             string
	IsRecursive, Overwrites bool
	Stager                  *bulk.Stager
	// OnCommit is called after each transaction. The Index is zero unless that has made the copy visible.
	OnCommit func(bulk.Result) error
}

// Copy gives the request's path a copy of new identities that share its blocks. One commit makes all of it visible.
func (h *History) Copy(ctx context.Context, request Request, options CopyOptions) error {
	c := &copier{History: h, Request: request, CopyOptions: options}
	if err := request.runStep(ctx, c.resolvePaths); err != nil {
		return err
	}
	err := c.copyTo(ctx, c.Destination)
	if errors.Is(err, errCopyNeedsStaging) {
		return c.copyStaged(ctx)
	}
	return err
}

type copier struct {
	*History
	Request
	CopyOptions
	source, target namespace.Location
	isStaged       bool
}

func (c *copier) resolvePaths(ctx context.Context) (err error) {
	if c.source, err = c.namespace.ResolvePast(ctx, c.tree.At(c.Source), c.Credentials, c.Path, !c.IsRecursive, 0); err != nil {
		return err
	}
	source, current := c.source.Node, c.tree.AtCurrent(c.Current)
	switch {
	case !source.Exists():
		return fmt.Errorf("%q: %w", c.Path, errkind.NotFound)
	case source.IsDirectory() && !c.IsRecursive:
		return errkind.IsDirectory.Errorf("%q is a directory", c.Path)
	case !source.IsDirectory() && strings.HasSuffix(c.Destination, "/"):
		return errkind.NotDirectory.Errorf("the destination %q ends with a slash, and %q is not a directory", c.Destination, c.Path)
	}
	c.Destination = cmp.Or(strings.TrimRight(c.Destination, "/"), "/")
	if c.target, err = c.namespace.ResolveAt(ctx, current, c.Credentials, c.Destination, false); err != nil {
		return err
	}
	existing, closestDirectory := c.target.Node, c.target.Parent.Identity
	if existing.IsDirectory() {
		closestDirectory = existing.Identity
	}
	isInSource := existing.Identity == source.Identity
	if source.IsDirectory() {
		if isInSource, err = location.IsWithin(ctx, current, closestDirectory, source.Identity); err != nil {
			return err
		}
	}
	switch {
	case isInSource && !c.IsFromPast:
		return errkind.Invalid.Errorf("the destination %q is the source %q, or is inside it", c.Destination, c.Path)
	case existing.IsDirectory() && !source.IsDirectory():
		return errkind.IsDirectory.Errorf("%q: a %s cannot replace a directory", c.Destination, source.Root.Kind)
	case existing.Exists() && !existing.IsDirectory() && source.IsDirectory():
		return errkind.NotDirectory.Errorf("%q: a directory cannot replace a %s", c.Destination, existing.Root.Kind)
	case existing.Exists() && !existing.IsDirectory() && !c.Overwrites:
		return errkind.Exists.Errorf("the destination %q exists", c.Destination)
	}
	return nil
}

// copyStaged makes the checks that it can before it stores anything, because a removed part counts as history.
func (c *copier) copyStaged(ctx context.Context) error {
	unpin, err := c.namespace.PinPastIndex(c.Source)
	if err != nil {
		return err
	}
	defer unpin()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer c.tree.OnPurge(func(context.Context) error {
		cancel(errPurgeDuringCopy)
		return nil
	})()
	if err = c.checkDestination(ctx); err == nil {
		c.isStaged = true
		err = c.Stager.Run(ctx, c.Credentials, c.target.Parent.Identity, func(stagingName string) error {
			parentPath, _ := path.Split(c.Destination)
			return c.copyTo(ctx, parentPath+stagingName)
		})
	}
	if errkind.Of(err) == errkind.Canceled {
		return context.Cause(ctx)
	}
	return err
}

// checkDestination fails if the caller may not create the destination, or if a quota lacks the space for the source.
func (c *copier) checkDestination(ctx context.Context) error {
	hasQuota := false
	err := c.runStep(ctx, func(ctx context.Context) error {
		batch := bulk.Batch{Namespace: c.namespace, Credentials: c.Credentials, Path: c.Destination, IsDryRun: true,
			Entries: []bulk.Entry{{Template: &version.Root{Kind: version.KindDirectory}}}}
		if _, err := batch.Commit(ctx); err != nil {
			return err
		}
		quotas, err := c.namespace.Policy.ListQuotasAbove(ctx, c.target.Parent.Identity)
		hasQuota = len(quotas) > 0
		return err
	})
	if err != nil || !hasQuota {
		return err
	}
	var byteCount int64
	links := linkTable{}
	err = c.walkSource(ctx, Visitor{Enter: func(pair *Pair) error {
		if !pair.IsDirectory() && links.addName(pair) == "" {
			byteCount += policy.GetFileBytes(pair.To.Root)
		}
		return nil
	}})
	if err != nil {
		return err
	}
	return c.runStep(ctx, func(ctx context.Context) error {
		return c.namespace.Policy.CheckWrite(ctx, c.Credentials, c.target.Parent.Identity, byteCount)
	})
}

// walkSource fails at the first entry that the caller cannot copy. It omits the staging directories of other copies.
func (c *copier) walkSource(ctx context.Context, visitor Visitor) error {
	enter, permissions := visitor.Enter, restoration{Request: c.Request}
	visitor.Enter = func(pair *Pair) error {
		switch {
		case strings.HasPrefix(pair.Name, bulk.StagingPrefix):
			return fs.SkipDir
		case pair.To.IsLost():
			return fmt.Errorf("%q: %w", path.Join(c.Path, pair.Path), tree.NewLostError())
		case pair.IsUnreadable || !permissions.canCopyVersion(pair):
			return errkind.AccessDenied.Errorf("%q: permission denied: a copy must be able to read all of its source", path.Join(c.Path, pair.Path))
		}
		return cmp.Or(ctx.Err(), enter(pair))
	}
	return c.Walk(ctx, c.Request, c.Source, c.source, visitor)
}

// linkTable has the files of which a walk has visited some names, but not all.
type linkTable map[id.Identity]linkedFile

type linkedFile struct {
	firstPath string
	nameCount uint32
}

// addName returns the first path of the pair's file, or the empty string if this is it.
func (t linkTable) addName(pair *Pair) string {
	if pair.To.Root.LinkCount < 2 {
		return ""
	}
	known := t[pair.To.Identity]
	if known.nameCount+1 < pair.To.Root.LinkCount {
		t[pair.To.Identity] = linkedFile{cmp.Or(known.firstPath, pair.Path), known.nameCount + 1}
	} else {
		delete(t, pair.To.Identity)
	}
	return known.firstPath
}

// copyTo builds the copy at batchPath, which is the destination or a staging directory.
func (c *copier) copyTo(ctx context.Context, batchPath string) error {
	w := &copyWriter{copier: c, links: linkTable{},
		sources: restoration{History: c.History, Request: c.Request, RestoreOptions: RestoreOptions{Source: c.Source}}}
	err := c.walkSource(ctx, Visitor{
		Enter: func(pair *Pair) error { return w.addEntry(ctx, batchPath, pair) },
		Leave: func(pair *Pair) error {
			// A staging directory stays incomplete until its rename.
			w.entries[w.openDirectories[pair.Depth]].IsIncomplete = c.isStaged && pair.Depth == 0
			w.openDirectories = w.openDirectories[:pair.Depth]
			return nil
		},
	})
	if err == nil {
		err = w.startCommit(ctx, w.newBatch(batchPath, w.entries))
	}
	if err = cmp.Or(w.waitForCommit(), err); err != nil || !c.isStaged {
		return err
	}
	rename := w.newBatch(batchPath, []bulk.Entry{newCopyEntry(c.source.Node)})
	rename.FinalName = c.target.Name
	err = w.startCommit(ctx, rename)
	return cmp.Or(w.waitForCommit(), err)
}

// copyWriter turns the pairs of the source into batches. One commits while the walk fills the next.
type copyWriter struct {
	*copier
	entries []bulk.Entry
	used    copyLimit
	// openDirectories has the index in entries of each directory that has been entered and not left.
	openDirectories []int
	links           linkTable
	// sources confirms the blocks of the versions that precede a restore of the ring.
	sources restoration

	// commitErr, if not nil, receives the error of the commit in flight, which sets lastResult first.
	commitErr  chan error
	lastResult bulk.Result
}

func newCopyEntry(source tree.Node) bulk.Entry {
	template := *source.Root
	template.Identity = id.Identity{} // A copy gets its attributes as an imported file does.
	return bulk.Entry{Template: &template, Source: source.Identity, Size: template.Content.Size}
}

func (w *copyWriter) addEntry(ctx context.Context, batchPath string, pair *Pair) error {
	if err := w.startNextBatchIfFull(ctx, batchPath); err != nil {
		return err
	}
	entry, root := newCopyEntry(pair.To), pair.To.Root
	entry.Depth, entry.Name = pair.Depth, pair.Name
	if pair.IsDirectory() {
		entry.IsIncomplete, w.openDirectories = true, append(w.openDirectories, len(w.entries))
	} else {
		entry.LinkPath = w.links.addName(pair)
	}
	switch {
	case pair.Depth == 0 && w.isStaged: // No other user can change the copy before it is complete.
		entry.Template.Mode &= syscall.S_ISGID
	case pair.Depth == 0 && w.target.Node.Exists():
		entry.Base = namespace.GetBase(w.target.Node)
	}
	data, isInline := root.Content.GetInline()
	if !isInline && root.Kind == version.KindFile && w.Source < w.tree.Ring.GetRestoredIndex() {
		w.sources.unconfirmed = append(w.sources.unconfirmed, sourceFile{path.Join(w.Path, pair.Path), pair.To.Pointer.Version, root.Content})
	}
	w.used = copyLimit{w.used.entryCount + 1, w.used.rootBytes + len(data)}
	for _, xattr := range root.Xattrs {
		w.used.rootBytes += len(xattr.Name) + len(xattr.Value)
	}
	w.entries = append(w.entries, entry)
	return nil
}

func (w *copyWriter) startNextBatchIfFull(ctx context.Context, batchPath string) error {
	limit, isMerge := copyBatchLimit, w.target.Node.Exists()
	if isMerge {
		limit = copyMergeLimit
	}
	switch {
	case w.used.entryCount < limit.entryCount && w.used.rootBytes < limit.rootBytes:
		return nil
	case isMerge:
		return errkind.TooLarge.Errorf("%q has more than %d entries, or %d MiB in small files, which is the limit of a copy into the existing directory %q; copy it to an unused name",
			w.Path, limit.entryCount, limit.rootBytes>>20, w.Destination)
	case !w.isStaged:
		return errCopyNeedsStaging
	}
	full := w.entries
	w.entries, w.used = slices.Grow([]bulk.Entry(nil), len(full)), copyLimit{}
	for depth, index := range w.openDirectories {
		w.entries, w.openDirectories[depth] = append(w.entries, full[index]), depth
	}
	return w.startCommit(ctx, w.newBatch(batchPath, full))
}

func (w *copyWriter) newBatch(batchPath string, entries []bulk.Entry) *bulk.Batch {
	return &bulk.Batch{Namespace: w.namespace, Credentials: w.Credentials, Path: batchPath, ParentDirectory: w.target.Parent.Identity,
		Entries: entries, SourceIndex: w.Source, IsCopy: true}
}

// startCommit first waits for the previous commit. The end of ctx does not interrupt a commit, whose outcome would be unknown.
func (w *copyWriter) startCommit(ctx context.Context, batch *bulk.Batch) error {
	if err := cmp.Or(w.sources.confirmSources(ctx), w.waitForCommit(), ctx.Err()); err != nil {
		return err
	}
	batch.OpenDirectories = w.lastResult.OpenDirectories
	commitErr := make(chan error, 1)
	w.commitErr = commitErr
	go func() {
		commitErr <- w.runStep(context.WithoutCancel(ctx), func(ctx context.Context) (err error) {
			if w.target.Node.IsDirectory() {
				replaces := bulk.Policy{Overwrites: w.Overwrites, BaseIndex: w.Current, FindOrigin: func(int, id.Identity, string) bulk.Origin { return bulk.Origin{} }}
				if _, err := batch.Compare(ctx, w.tree.AtCurrent(w.Current), replaces); err != nil {
					return err
				}
			}
			if w.lastResult, err = batch.Commit(ctx); w.isStaged && batch.FinalName == "" {
				w.lastResult.Index = 0
			}
			return err
		})
	}()
	return nil
}

func (w *copyWriter) waitForCommit() error {
	if w.commitErr == nil {
		return nil
	}
	err := <-w.commitErr
	if w.commitErr = nil; err != nil {
		return err
	}
	if err := w.OnCommit(w.lastResult); w.lastResult.Index == 0 {
		return err
	}
	return nil // The copy is visible.
}
