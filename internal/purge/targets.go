package purge

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// superuser reads the tree for a plan, which must be complete.
var superuser = &namespace.Credentials{}

func isBackupPath(original, candidate string) bool {
	return candidate != original && policy.GetOriginalName(candidate) == original
}

// isWithin reports whether candidate is ancestor, or below it.
func isWithin(candidate, ancestor string) bool {
	rest, hasPrefix := strings.CutPrefix(candidate, ancestor)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// targets are the identities that have held a path or one of its backup names.
type targets struct {
	path   string      // absolute, with the symlinks of its existing parents resolved
	parent id.Identity // the directory above path, or zero if there is none now
	// filePaths has the path that each file had.
	filePaths   map[id.Identity]string
	directories []id.Identity
}

// covers reports whether candidate is the path, below it, or one of its backup names.
func (t targets) covers(candidate string) bool { return policy.CoversPath(t.path, candidate) }

func (p *Purger) findTargets(ctx context.Context, snapshot *tree.Snapshot, request Request) (found targets, err error) {
	found = targets{filePaths: map[id.Identity]string{}}
	resolver := &namespace.Credentials{PathConditions: request.Credentials.PathConditions}
	if found.path, err = p.Namespace.FindCanonicalPath(ctx, snapshot, resolver, request.Path, false); err != nil {
		return found, err
	}
	if found.path == "/" {
		return found, errkind.Invalid.Errorf("the tree's root cannot be purged")
	}
	paths := []string{found.path, found.path + "~", found.path + "@", found.path + "1"}
	parent, err := p.Namespace.ResolveAt(ctx, snapshot, superuser, path.Dir(found.path), true)
	if parent.Node.IsDirectory() {
		found.parent = parent.Node.Identity
		err = snapshot.VisitEntries(ctx, parent.Node, func(entry version.Entry) error {
			if candidate := path.Join(path.Dir(found.path), entry.Name); isBackupPath(found.path, candidate) && !slices.Contains(paths, candidate) {
				paths = append(paths, candidate)
			}
			return nil
		})
	}
	if err != nil && !errors.Is(err, errkind.NotFound) {
		return found, err
	}
	for _, held := range paths {
		if !found.covers(held) || len(path.Base(held)) > namespace.MaxNameLength || len(held) > namespace.MaxPathLength {
			continue
		}
		request := history.Request{Credentials: superuser, Path: held, StepTimeout: retention.RequestTimeout}
		err := history.New(history.Config{Namespace: p.Namespace}).Log(ctx, request, snapshot.GetIndex(), func(entry history.LogEntry) error {
			if !entry.IsDirectory() {
				found.filePaths[entry.Identity] = cmp.Or(found.filePaths[entry.Identity], held)
			} else if held == found.path && !slices.Contains(found.directories, entry.Identity) {
				found.directories = append(found.directories, entry.Identity)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errkind.NotFound) {
			return found, err
		}
	}
	return found, nil
}
