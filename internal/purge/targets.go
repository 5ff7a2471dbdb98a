package purge

import (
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
	"github.com/pumalo/pumalo/internal/version"
)

// superuser reads the tree for a plan, which must be complete.
var superuser = &namespace.Credentials{}

func isBackupPath(original, candidate string) bool {
	return candidate != original && policy.GetOriginalName(candidate) == original
}

// targets are the identities that have held a path or one of its backup names.
type targets struct {
	path string // absolute, with the symlinks of its existing parents resolved
	// formerPaths has the path that each identity had.
	formerPaths map[id.Identity]string
	isDirectory map[id.Identity]bool
}

// covers reports whether candidate is the path, below it, or one of its backup names.
func (t targets) covers(candidate string) bool {
	return strings.HasPrefix(candidate+"/", t.path+"/") || isBackupPath(t.path, candidate)
}

func (p *Purger) findTargets(ctx context.Context, requestedPath string) (targets, error) {
	snapshot, err := p.pinTree(ctx)
	if err != nil {
		return targets{}, err
	}
	found := targets{formerPaths: map[id.Identity]string{}, isDirectory: map[id.Identity]bool{}}
	if found.path, err = p.Namespace.FindCanonicalPath(ctx, snapshot, superuser, requestedPath, false); err != nil {
		return found, err
	}
	if found.path == "/" {
		return found, errkind.Invalid.Errorf("the tree's root cannot be purged")
	}
	paths := []string{found.path, found.path + "~", found.path + "@", found.path + "1"}
	parent, err := p.Namespace.ResolveAt(ctx, snapshot, superuser, path.Dir(found.path), true)
	if parent.Node.IsDirectory() {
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
			if found.formerPaths[entry.Identity] == "" && (held == found.path || !entry.IsDirectory()) {
				found.formerPaths[entry.Identity], found.isDirectory[entry.Identity] = held, entry.IsDirectory()
			}
			return nil
		})
		if err != nil && !errors.Is(err, errkind.NotFound) {
			return found, err
		}
	}
	return found, nil
}
