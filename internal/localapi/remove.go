package localapi

import (
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxRemovalsPerTransaction bounds the memory and duration of one step of a recursive removal.
	maxRemovalsPerTransaction = 4096
	removalPageSize           = 1024
)

func init() { addMethod(localapipb.RemoveMethod, (*Server).handleRemove) }

func (s *Server) handleRemove(ctx context.Context, caller *rpc.Caller, request *localapipb.RemoveRequest) (*localapipb.RemoveResponse, error) {
	s.recordActivity(activity.Change, request.Path, 0)
	location, err := requireExisting(s.resolveEntry(ctx, caller, request.Path))
	credentials := s.getCredentials(caller)
	switch {
	case err != nil:
	case !location.Node.IsDirectory():
		_, err = s.Namespace.Unlink(ctx, credentials, getEntry(location))
	case !request.IsRecursive:
		_, err = s.Namespace.RemoveDirectory(ctx, credentials, getEntry(location))
	default:
		return s.removeSubtree(ctx, credentials, getEntry(location))
	}
	return &localapipb.RemoveResponse{RemovedCount: 1}, err
}

// removeSubtree commits one step of a recursive removal. A directory that is emptied within the step is only
// deleted, never rewritten, so a step stores few blocks however many entries it removes.
func (s *Server) removeSubtree(ctx context.Context, credentials *namespace.Credentials, entry namespace.Entry) (*localapipb.RemoveResponse, error) {
	var response localapipb.RemoveResponse
	_, _, err := s.Namespace.Tree.Update(ctx, func(change *tree.Change) error {
		change.Author = s.Namespace.GetAuthor(credentials)
		parent, err := change.Load(ctx, entry.Directory)
		if err != nil {
			return err
		}
		child, err := change.Lookup(ctx, parent, entry.Name)
		if err != nil {
			return err
		}
		if !child.Exists() {
			return errkind.NotFound
		}
		step := removalStep{change: change, versions: s.Namespace.Tree.Versions, credentials: credentials}
		isComplete, err := step.removeEntry(ctx, parent, entry.Name, child, entry.Name)
		response.RemovedCount, response.HasMore = int64(step.removedCount), !isComplete
		return err
	})
	return &response, err
}

// removalStep drafts removals depth first, until it has maxRemovalsPerTransaction of them.
type removalStep struct {
	change       *tree.Change
	versions     *version.Store
	credentials  *namespace.Credentials
	removedCount int
}

// removeEntry reports whether it removed child with everything below it. path names child in errors.
func (r *removalStep) removeEntry(ctx context.Context, parent tree.Node, name string, child tree.Node, path string) (bool, error) {
	if r.removedCount >= maxRemovalsPerTransaction {
		return false, nil
	}
	err := r.credentials.CheckRemoval(parent, child)
	hasEntries := child.IsDirectory() && child.Root.Content.Size > 0
	if err == nil && hasEntries {
		err = r.credentials.CheckAccess(child.Root, namespace.AccessRead|namespace.AccessExecute)
	}
	if err != nil {
		return false, fmt.Errorf("remove %q: %w", path, err)
	}
	if hasEntries {
		if isEmptied, err := r.removeChildren(ctx, child, path); err != nil || !isEmptied {
			return false, err
		}
	}
	namespace.RemoveEntry(r.change, parent, name, child)
	namespace.DropLink(r.change, child)
	r.removedCount++
	return true, nil
}

func (r *removalStep) removeChildren(ctx context.Context, directory tree.Node, path string) (bool, error) {
	for after := ""; ; {
		entries, err := r.versions.ListEntries(ctx, directory.Root.Content, after, removalPageSize)
		if err != nil || len(entries) == 0 {
			return err == nil, tree.ClassifyBlockError(err)
		}
		identities := make([]id.Identity, len(entries))
		for index, entry := range entries {
			identities[index] = entry.Identity
		}
		if err := r.change.Preload(ctx, identities); err != nil {
			return false, err
		}
		for _, entry := range entries {
			child, err := r.change.Lookup(ctx, directory, entry.Name)
			if err != nil {
				return false, err
			}
			if isRemoved, err := r.removeEntry(ctx, directory, entry.Name, child, path+"/"+entry.Name); err != nil || !isRemoved {
				return false, err
			}
			after = entry.Name
		}
	}
}
