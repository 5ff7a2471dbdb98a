package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The ring knows no paths. So a snapshot of one lists the identities below it, and those that lead to it, in scope records.
const (
	// maxScopeMembers fits one transaction, and membersPerScopeRecord one record.
	maxScopeMembers       = 3_000_000
	membersPerScopeRecord = 500_000
	// maxScopeMembersPerUser is a quarter of what the ring accepts.
	maxScopeMembersPerUser = 8_000_000

	scopeWalkConcurrency = 16
	scopePageSize        = 4096
)

// snapshotScope is the part of a snapshotValue that a snapshot of a path has.
type snapshotScope struct {
	Path        []byte         `json:"path"`
	CommitIndex id.CommitIndex `json:"commit_index"`
	ID          string         `json:"id"`
	MemberCount int            `json:"member_count"`
}

// listKeys returns those of the scope records. s may be nil.
func (s *snapshotScope) listKeys() (keys []string) {
	for s != nil && len(keys)*membersPerScopeRecord < s.MemberCount {
		keys = append(keys, fmt.Sprintf("%s%s/%d", pointer.ScopeKeyPrefix, s.ID, len(keys)))
	}
	return keys
}

func (s *snapshotScope) getMemberCount() int {
	if s == nil {
		return 0
	}
	return s.MemberCount
}

// SelectRetained returns those of identities that snapshot may retain.
func (h *History) SelectRetained(ctx context.Context, snapshot Snapshot, identities []id.Identity) ([]id.Identity, error) {
	if snapshot.scope == nil {
		return identities, nil
	}
	var selected []id.Identity
	for _, key := range snapshot.scope.listKeys() {
		records, err := h.tree.Ring.ReadRecords(ctx, []string{key})
		if err != nil {
			return nil, err
		}
		for _, identity := range identities {
			if pointer.Scope(records[0].Value).Contains(pointer.GetScopeMember(identity)) {
				selected = append(selected, identity)
			}
		}
	}
	return selected, nil
}

// scopeWalk collects identities. It reads the directories, and no file.
type scopeWalk struct {
	*History
	Request
	snapshot *tree.Snapshot
	tasks    *errgroup.Group

	mu      sync.Mutex
	members []pointer.ScopeMember
}

// buildScope returns the scope of the request's path at index, with the values of its records. It returns nil for the root.
func (h *History) buildScope(ctx context.Context, request Request, index id.CommitIndex) (*snapshotScope, []pointer.Scope, error) {
	w := &scopeWalk{History: h, Request: request, snapshot: h.tree.At(index)}
	scope := &snapshotScope{CommitIndex: index, ID: rand.Text()}
	var top namespace.Location
	err := request.runStep(ctx, func(ctx context.Context) (err error) {
		if top, err = w.resolveTop(ctx); err != nil || top.Node.Identity == id.RootIdentity {
			return err
		}
		directory, name := top.Parent.Identity, top.Name
		if top.Node.IsDirectory() {
			directory, name = top.Node.Identity, ""
		}
		directoryPath, err := w.snapshot.FindPath(ctx, directory)
		scope.Path = []byte(path.Join(directoryPath, name))
		return cmp.Or(err, w.addPath(ctx, request.Path), w.addPath(ctx, string(scope.Path)))
	})
	if err != nil || top.Node.Identity == id.RootIdentity {
		return nil, nil, err
	}
	if !h.tree.Ring.HasFeed() { // That starts at the same format level, and proves that every member has reached it.
		return nil, nil, errkind.Unsupported.Errorf("a snapshot of a path needs format level 4; `pumalo ring nodes` shows the nodes to upgrade or revoke, after which the level rises by itself")
	}
	if top.Node.IsDirectory() {
		w.tasks, ctx = errgroup.WithContext(ctx)
		w.tasks.SetLimit(scopeWalkConcurrency)
		w.tasks.Go(func() error { return w.addEntries(ctx, top.Node) })
		if err := w.tasks.Wait(); err != nil {
			return nil, nil, err
		}
	}
	slices.Sort(w.members)
	w.members = slices.Compact(w.members)
	var values []pointer.Scope
	for members := range slices.Chunk(w.members, membersPerScopeRecord) {
		values = append(values, pointer.EncodeScope(members))
	}
	scope.MemberCount = len(w.members)
	return scope, values, nil
}

func (w *scopeWalk) resolveTop(ctx context.Context) (namespace.Location, error) {
	top, err := w.namespace.ResolvePast(ctx, w.snapshot, w.Credentials, w.Path, true, namespace.AccessRead)
	if err != nil || top.Node.Identity == id.RootIdentity {
		return top, err
	}
	if !top.Node.Exists() {
		err = errkind.NotFound
	} else {
		err = w.Credentials.CheckAccess(top.Node.Root, namespace.AccessRead)
	}
	if err != nil {
		return top, fmt.Errorf("%q at @%d: %w", w.Path, w.snapshot.GetIndex(), err)
	}
	return top, nil
}

// addPath adds the root, and what each prefix of a path names, which may be a symlink.
func (w *scopeWalk) addPath(ctx context.Context, treePath string) error {
	names := strings.Split("/"+treePath, "/")
	for count := range names {
		prefix := strings.Join(names[:count+1], "/")
		location, err := w.namespace.ResolveAt(ctx, w.snapshot, &namespace.Credentials{}, prefix, false)
		if err != nil {
			return err
		}
		w.members = append(w.members, pointer.GetScopeMember(location.Node.Identity))
	}
	return nil
}

// addEntries adds everything below directory, also what the caller cannot read, as a snapshot of the whole tree does.
func (w *scopeWalk) addEntries(ctx context.Context, directory tree.Node) error {
	for after, hasMore := "", true; hasMore; {
		var subdirectories []tree.Node
		err := w.runStep(ctx, func(ctx context.Context) error {
			entries, err := w.tree.Versions.ListEntries(ctx, directory.Root.Content, after, scopePageSize)
			if hasMore = len(entries) == scopePageSize; err != nil || len(entries) == 0 {
				return tree.ClassifyBlockError(err)
			}
			after = entries[len(entries)-1].Name
			identities, err := w.addMembers(entries)
			if err == nil {
				subdirectories, err = w.snapshot.LoadSurviving(ctx, identities)
			}
			return err
		})
		for index := 0; err == nil && index < len(subdirectories); index++ {
			switch subdirectory := subdirectories[index]; {
			case subdirectory.IsPurged():
			case !subdirectory.Exists():
				err = fmt.Errorf("a directory below %q: %w", w.Path, tree.NewLostError())
			case !w.tasks.TryGo(func() error { return w.addEntries(ctx, subdirectory) }):
				err = w.addEntries(ctx, subdirectory)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addMembers returns the directories among entries.
func (w *scopeWalk) addMembers(entries []version.Entry) (subdirectories []id.Identity, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.members)+len(entries) > maxScopeMembers {
		return nil, errkind.TooLarge.Errorf("%q has more than %d entries, which is the limit of a snapshot of a path; snapshot its subdirectories, or the whole tree",
			w.Path, maxScopeMembers)
	}
	for _, entry := range entries {
		if w.members = append(w.members, pointer.GetScopeMember(entry.Identity)); entry.Kind == version.KindDirectory {
			subdirectories = append(subdirectories, entry.Identity)
		}
	}
	return subdirectories, nil
}
