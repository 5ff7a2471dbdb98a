package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	deletionConcurrency = 16
	namesPerDeletion    = 4096
)

// Source is what a local directory, which may have been deleted itself, has seen of its destination.
type Source interface {
	// FindOrigin is Policy.FindOrigin for the destination directory.
	FindOrigin(directory id.Identity, name string) Origin
	// GetExportIndex returns the commit at which directory and everything below it were exported, or zero.
	GetExportIndex(directory id.Identity) id.CommitIndex
	// FindSubdirectory returns the Source of a subdirectory of the destination, which was exported at exportIndex unless that is
	// zero. wasSaved states that it was saved from a subdirectory of this one.
	FindSubdirectory(subdirectory id.Identity, exportIndex id.CommitIndex) (source Source, wasSaved bool)
	// AddOwnCommit records a commit that has deleted names of the destination.
	AddOwnCommit(index id.CommitIndex)
}

// MissingNames are in the directory at RelativePath, and not in its Source.
type MissingNames struct {
	RelativePath string
	Source       Source
	Names        []string
}

// Deletion removes what the source of an import lacks, as far as that import could overwrite it.
type Deletion struct {
	Namespace   *namespace.Namespace
	Credentials *namespace.Credentials
	// Path is the destination of the import, and Snapshot the current tree.
	Path     string
	Snapshot *tree.Snapshot
	// BaseIndex is as in Policy.
	BaseIndex   id.CommitIndex
	IsDryRun    bool
	StepTimeout time.Duration
	// OnName is called concurrently, for each name that is deleted at index or that stays because of refusal. index is zero in a dry run.
	OnName func(relativePath string, isDirectory bool, index id.CommitIndex, refusal error) error

	// helperSemaphore bounds the goroutines of all levels.
	helperSemaphore chan struct{}
}

// Run deletes each of directories' names with everything below it. It commits once for each directory, children first.
func (d *Deletion) Run(ctx context.Context, directories []MissingNames) error {
	d.helperSemaphore = make(chan struct{}, deletionConcurrency)
	return d.runTasks(ctx, len(directories), func(ctx context.Context, index int) error {
		missing := directories[index]
		for names := range slices.Chunk(missing.Names, namesPerDeletion) {
			directory, children, err := d.lookupNames(ctx, missing.RelativePath, names)
			if err == nil {
				_, err = d.deleteChildren(ctx, sourcedDirectory{directory, missing.RelativePath, missing.Source}, children)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// runTasks calls task for each index below count, on other goroutines while some are free.
func (d *Deletion) runTasks(ctx context.Context, count int, task func(ctx context.Context, index int) error) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	for index := 0; err == nil && index < count; index++ {
		select {
		case d.helperSemaphore <- struct{}{}:
			group.Go(func() error {
				defer func() { <-d.helperSemaphore }()
				return task(ctx, index)
			})
		default:
			err = task(ctx, index)
		}
	}
	return cmp.Or(group.Wait(), err)
}

type sourcedDirectory struct {
	tree.Node
	relativePath string
	source       Source
}

// getDirectoryPath ends with a slash, which follows a symlink at Path.
func (d *Deletion) getDirectoryPath(relativePath string) string {
	return d.Path + "/" + relativePath + "/"
}

func (d *Deletion) lookupNames(ctx context.Context, relativePath string, names []string) (directory tree.Node, children []tree.Child, err error) {
	ctx, cancel := context.WithTimeout(ctx, d.StepTimeout)
	defer cancel()
	location, err := d.Namespace.ResolveAt(ctx, d.Snapshot, d.Credentials, d.getDirectoryPath(relativePath), true)
	if err == nil {
		err = d.Credentials.CheckDirectory(location.Node, namespace.AccessRead|namespace.AccessExecute)
	}
	for index := 0; err == nil && index < len(names); index++ {
		var node tree.Node
		if node, err = d.Snapshot.Lookup(ctx, location.Node, names[index]); node.Exists() {
			children = append(children, tree.Child{Name: names[index], Node: node})
		}
	}
	return location.Node, children, err
}

// deleteAll reports whether it has emptied directory.
func (d *Deletion) deleteAll(ctx context.Context, directory sourcedDirectory) (isEmpty bool, err error) {
	isEmpty = true
	for after := ""; ; {
		listContext, cancel := context.WithTimeout(ctx, d.StepTimeout)
		children, err := d.Snapshot.List(listContext, directory.Node, after, namesPerDeletion)
		if cancel(); err != nil || len(children) == 0 {
			return isEmpty, err
		}
		isComplete, err := d.deleteChildren(ctx, directory, children)
		if err != nil {
			return false, err
		}
		isEmpty, after = isEmpty && isComplete, children[len(children)-1].Name
	}
}

// childDeletion is the decision about one name.
type childDeletion struct {
	refusal error
	// source belongs to a directory, and hasKeptEntries states that some of its entries have been refused.
	source         Source
	hasKeptEntries bool
}

// deleteChildren reports whether it has deleted all of children.
func (d *Deletion) deleteChildren(ctx context.Context, directory sourcedDirectory, children []tree.Child) (isComplete bool, err error) {
	decisions, err := d.judgeChildren(ctx, directory, children)
	if err != nil {
		return false, err
	}
	err = d.runTasks(ctx, len(children), func(ctx context.Context, index int) error {
		child, decision := children[index], &decisions[index]
		if decision.refusal != nil || !child.IsDirectory() {
			return nil
		}
		isEmpty, err := d.deleteAll(ctx, sourcedDirectory{child.Node, path.Join(directory.relativePath, child.Name), decision.source})
		decision.hasKeptEntries = !isEmpty
		return err
	})
	if err != nil {
		return false, err
	}
	result, err := d.commitRemovals(ctx, directory, children, decisions)
	isComplete = true
	for index := 0; err == nil && index < len(children); index++ {
		child, refusal := children[index], cmp.Or(decisions[index].refusal, result.Refusals[1+index])
		if isComplete = isComplete && refusal == nil && !decisions[index].hasKeptEntries; !decisions[index].hasKeptEntries {
			err = d.OnName(path.Join(directory.relativePath, child.Name), child.IsDirectory(), result.Index, refusal)
		}
	}
	return isComplete, err
}

// judgeChildren asks Compare whether an import could overwrite each file.
func (d *Deletion) judgeChildren(ctx context.Context, directory sourcedDirectory, children []tree.Child) ([]childDeletion, error) {
	ctx, cancel := context.WithTimeout(ctx, d.StepTimeout)
	defer cancel()
	batch := &Batch{Namespace: d.Namespace, Credentials: d.Credentials, Path: d.getDirectoryPath(directory.relativePath), SkipsRefusals: true,
		Entries: []Entry{{Template: directory.Root}}}
	for _, child := range children {
		batch.Entries = append(batch.Entries, Entry{Depth: 1, Name: child.Name, Template: child.Root})
	}
	comparison, err := batch.Compare(ctx, d.Snapshot, Policy{Overwrites: true, BaseIndex: d.BaseIndex,
		FindOrigin: func(_ int, parent id.Identity, name string) Origin { return directory.source.FindOrigin(parent, name) }})
	decisions := make([]childDeletion, len(children))
	for index := 0; err == nil && index < len(children); index++ {
		child, decision, access := children[index], &decisions[index], namespace.AccessRead
		if child.IsDirectory() {
			access |= namespace.AccessExecute
			decision.source, err = d.findSubdirectorySource(ctx, directory, child)
			if decision.source == nil {
				decision.refusal = errkind.Stale.Errorf("stale update refused: the directory was neither exported to the source nor saved from it, or it is newer than the base")
			}
		}
		// A file that the caller cannot read was missing from every export.
		decision.refusal = cmp.Or(d.Credentials.CheckRemoval(directory.Node, child.Node), d.Credentials.CheckAccess(child.Root, access),
			decision.refusal, comparison.Refusals[1+index], batch.Entries[1+index].contentRefusal)
	}
	return decisions, err
}

// findSubdirectorySource returns nil if the source has not seen child under its name.
func (d *Deletion) findSubdirectorySource(ctx context.Context, directory sourcedDirectory, child tree.Child) (Source, error) {
	index := cmp.Or(d.BaseIndex, directory.source.GetExportIndex(directory.Identity))
	if index > d.Snapshot.GetIndex() || d.BaseIndex == 0 && index < d.Namespace.Tree.Ring.GetRestoredIndex() { // It may be from another history.
		index = 0
	}
	if index != 0 && child.Pointer.Index > index {
		past := d.Namespace.Tree.At(index)
		earlier, err := past.Load(ctx, directory.Identity)
		if err == nil {
			earlier, err = past.Lookup(ctx, earlier, child.Name)
		}
		if err != nil && !errors.Is(err, errkind.Expired) && !errors.Is(err, errkind.NotFound) {
			return nil, err
		}
		if err != nil || earlier.Identity != child.Identity {
			index = 0
		}
	}
	if source, wasSaved := directory.source.FindSubdirectory(child.Identity, index); index != 0 || wasSaved && d.BaseIndex == 0 {
		return source, nil
	}
	return nil, nil
}

// commitRemovals is not interrupted by the end of ctx, which would leave its outcome unknown.
func (d *Deletion) commitRemovals(ctx context.Context, directory sourcedDirectory, children []tree.Child, decisions []childDeletion) (Result, error) {
	batch := &Batch{Namespace: d.Namespace, Credentials: d.Credentials, Path: d.getDirectoryPath(directory.relativePath), SkipsRefusals: true,
		IsDryRun: d.IsDryRun, Entries: []Entry{{Action: Enter, Base: namespace.GetBase(directory.Node)}}}
	for index, child := range children {
		entry := Entry{Depth: 1, Name: child.Name, Action: Remove, Base: namespace.GetBase(child.Node)}
		if decisions[index].refusal != nil || decisions[index].hasKeptEntries || d.IsDryRun && child.IsDirectory() {
			entry.Action = Skip
		}
		batch.Entries = append(batch.Entries, entry)
	}
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.StepTimeout)
	defer cancel()
	result, err := batch.Commit(ctx)
	if err != nil {
		return result, fmt.Errorf("delete in %q: %w", path.Join(d.Path, directory.relativePath), err)
	}
	if result.Index != 0 {
		directory.source.AddOwnCommit(result.Index)
	}
	return result, nil
}
