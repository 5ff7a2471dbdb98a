// Package checkout reserves paths for one user. Package policy enforces the reservations.
package checkout

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Every peer that saves keeps all checkouts in memory.
const (
	maxCheckoutsPerUser = 20_000
	maxMessageBytes     = 1024
	maxPathCount        = 1000 // of one request
)

const modeSticky = 0o1000

// Registry has no state of its own, and is safe for concurrent use.
type Registry struct{ namespace *namespace.Namespace }

// New returns the Registry of a namespace.
func New(source *namespace.Namespace) *Registry { return &Registry{source} }

// isWithin reports whether inner is outer, or below it.
func isWithin(inner, outer string) bool {
	rest, hasPrefix := strings.CutPrefix(inner, outer)
	return hasPrefix && (rest == "" || rest[0] == '/' || outer == "/")
}

// overlaps reports whether two checkouts would cover a common path.
func overlaps(first, second string) bool {
	return isWithin(first, second) || isWithin(second, first) || policy.GetOriginalName(first) == second || policy.GetOriginalName(second) == first
}

// findPaths returns the canonical forms of paths, without repetitions. check may be nil.
func (r *Registry) findPaths(ctx context.Context, credentials *namespace.Credentials, paths []string, check func(namespace.Location) error) ([]string, error) {
	if len(paths) > maxPathCount {
		return nil, errkind.TooLarge.Errorf("%d paths were given, and the limit is %d; name their directory instead", len(paths), maxPathCount)
	}
	snapshot, err := r.namespace.Tree.Pin(ctx)
	canonical := make([]string, len(paths))
	for index := 0; err == nil && index < len(paths); index++ {
		if canonical[index], err = r.namespace.FindCanonicalPath(ctx, snapshot, credentials, paths[index], true); err != nil || check == nil {
			continue
		}
		var location namespace.Location
		if location, err = r.namespace.ResolveAt(ctx, snapshot, credentials, paths[index], true); err == nil {
			if err = check(location); err != nil {
				err = fmt.Errorf("%q: %w", paths[index], err)
			}
		}
	}
	slices.Sort(canonical)
	return slices.Compact(canonical), err
}

// checkMayChange fails unless the user may save the file, in place or by a rename, or change every name in the directory.
func checkMayChange(credentials *namespace.Credentials, location namespace.Location) error {
	node := location.Node
	switch {
	case !node.Exists():
		return errkind.NotFound
	case !node.IsDirectory() && (credentials.CheckAccess(node.Root, namespace.AccessWrite) == nil || credentials.CheckRemoval(location.Parent, node) == nil):
	case node.IsDirectory() && credentials.CheckAccess(node.Root, namespace.AccessWrite|namespace.AccessExecute) == nil &&
		(node.Root.Mode&modeSticky == 0 || credentials.IsOwnerOrRoot(node.Root)):
	default:
		return errkind.AccessDenied.Errorf("permission denied: only a user who may change it can check it out")
	}
	return nil
}

func (r *Registry) findChangeablePaths(ctx context.Context, credentials *namespace.Credentials, paths []string) ([]string, error) {
	return r.findPaths(ctx, credentials, paths, func(location namespace.Location) error { return checkMayChange(credentials, location) })
}

// confirmPaths fails unless the canonical paths still exist, are canonical, and may be changed by the user.
func (r *Registry) confirmPaths(ctx context.Context, credentials *namespace.Credentials, paths []string) error {
	current, err := r.findChangeablePaths(ctx, credentials, paths)
	if err == nil && !slices.Equal(current, paths) {
		return errkind.Stale.Errorf("a symlink replaced part of a path during the checkout; repeat it")
	}
	return err
}

// CheckOut reserves all of paths for the user, or none. A path that the user has already keeps its time, and its message
// unless a new one is given. It reads the root block of every file below a directory.
func (r *Registry) CheckOut(ctx context.Context, credentials *namespace.Credentials, paths []string, message string) ([]*policypb.Checkout, error) {
	if len(message) > maxMessageBytes || !utf8.ValidString(message) {
		return nil, errkind.Invalid.Errorf("the message has %d bytes, expected at most %d of UTF-8 text", len(message), maxMessageBytes)
	}
	paths, err := r.findChangeablePaths(ctx, credentials, paths)
	if err != nil {
		return nil, err
	}
	checkouts, err := r.reservePaths(ctx, credentials, paths, message)
	return checkouts, r.namespace.Policy.DescribeRefusal(ctx, credentials, err)
}

// checkSubdirectories fails if one of paths has a directory below it that the user cannot enter. The checkout would block its owner.
func (r *Registry) checkSubdirectories(ctx context.Context, credentials *namespace.Credentials, paths []string) error {
	if credentials.IsRoot() {
		return nil
	}
	snapshot, err := r.namespace.Tree.Pin(ctx)
	var checkDirectory func(tree.Node) error
	checkDirectory = func(directory tree.Node) error {
		if !credentials.IsOwnerOrRoot(directory.Root) && credentials.CheckAccess(directory.Root, namespace.AccessExecute) != nil {
			return errkind.AccessDenied.Errorf("permission denied: it contains another user's private directory; check out the other paths in it")
		}
		return snapshot.VisitEntries(ctx, directory, func(entry version.Entry) error {
			if entry.Kind != version.KindDirectory {
				return nil
			}
			child, err := snapshot.Load(ctx, entry.Identity)
			if err != nil || !child.IsDirectory() {
				return err
			}
			return checkDirectory(child)
		})
	}
	for index := 0; err == nil && index < len(paths); index++ {
		var location namespace.Location
		if location, err = r.namespace.ResolveAt(ctx, snapshot, credentials, paths[index], true); location.Node.IsDirectory() {
			if err = checkDirectory(location.Node); err != nil {
				err = fmt.Errorf("%q: %w", paths[index], err)
			}
		}
	}
	return err
}

// reservePaths scans the paths before its commit, so that a refusal takes no file from its holder even briefly. It scans them
// again afterwards, when no other user can change a name there, for the links, checkouts and removals that came in between.
func (r *Registry) reservePaths(ctx context.Context, credentials *namespace.Credentials, paths []string, message string,
) ([]*policypb.Checkout, error) {
	enforcer, uid := r.namespace.Policy, credentials.UID
	previous, err := enforcer.Refresh(ctx)
	if err == nil {
		err = checkOverlaps(previous, uid, paths)
	}
	if err == nil {
		err = r.checkSubdirectories(ctx, credentials, paths)
	}
	if err != nil {
		return nil, err
	}
	files, err := r.scanPaths(ctx, enforcer.RepairCheckouts(ctx, previous), uid, paths)
	if err != nil {
		return nil, err
	}
	author, now := r.namespace.GetAuthor(credentials), r.namespace.Tree.Now()
	var checkouts []*policypb.Checkout
	var newPaths []string
	err = enforcer.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		previous, checkouts, newPaths = table, nil, nil
		for _, path := range paths {
			checkout := &policypb.Checkout{
				Path: []byte(path), Uid: uid, User: []byte(author.User), Host: author.Host, UnixNano: now.UnixNano(), Message: message,
			}
			if held := table.GetCheckout(path); held == nil {
				newPaths = append(newPaths, path)
			} else if checkout = proto.CloneOf(held); message != "" {
				checkout.Message = message
			}
			checkout.IsListComplete, checkouts = r.namespace.Tree.RecordsLinks(), append(checkouts, checkout)
			edit.SetCheckout(path, checkout)
			edit.ListFiles(checkout, files[path])
		}
		if count := table.CountCheckouts(credentials.UID) + len(newPaths); count > maxCheckoutsPerUser {
			return errkind.TooLarge.Errorf("user %q would have %d checkouts, and the limit is %d; check out directories instead of their files",
				author.User, count, maxCheckoutsPerUser)
		}
		return checkOverlaps(table, uid, paths)
	})
	if err != nil {
		return nil, err
	}
	// Only earlier checkouts count, so that one of two concurrent ones wins.
	if files, err = r.scanPaths(ctx, previous, uid, paths); err == nil {
		err = r.confirmPaths(ctx, credentials, paths)
	}
	if err == nil {
		err = r.completeCheckouts(ctx, uid, files, now)
	}
	if err != nil {
		return nil, r.undoCheckouts(ctx, uid, newPaths, now, enforcer.DescribeRefusal(ctx, credentials, err))
	}
	policy.WaitForPeers(ctx)
	return checkouts, nil
}

func checkOverlaps(table *policy.Table, uid uint32, paths []string) error {
	for other := range table.ListCheckouts() {
		otherPath := string(other.Path)
		if other.Uid != uid && slices.ContainsFunc(paths, func(path string) bool { return overlaps(path, otherPath) }) {
			return policy.NewCheckedOutError(other)
		}
	}
	return nil
}

// scanPaths returns the linked files of each of paths, and fails if another user holds one of them in table.
func (r *Registry) scanPaths(ctx context.Context, table *policy.Table, uid uint32, paths []string) (map[string]policy.LinkedFiles, error) {
	snapshot, err := r.namespace.Tree.Pin(ctx)
	files := map[string]policy.LinkedFiles{}
	for index := 0; err == nil && index < len(paths); index++ {
		if files[paths[index]], err = policy.ScanPath(ctx, snapshot, paths[index]); err == nil {
			err = r.namespace.Policy.CheckFiles(ctx, table, uid, files[paths[index]])
		}
	}
	return files, err
}

// completeCheckouts commits only if a checkout lacks one of its files, or if another request than that of startTime wrote it. That
// request may still fail, and must then leave it.
func (r *Registry) completeCheckouts(ctx context.Context, uid uint32, filesByPath map[string]policy.LinkedFiles, startTime time.Time) error {
	return r.namespace.Policy.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		for path, files := range filesByPath {
			held := table.GetCheckout(path)
			if held == nil || held.Uid != uid {
				return errkind.Stale.Errorf("%q: another request ended the checkout before this one had finished; repeat it", path)
			}
			if held.UnixNano != startTime.UnixNano() && !held.IsRepeated {
				held = proto.CloneOf(held)
				held.IsRepeated = true
				edit.SetCheckout(path, held)
			}
			edit.ListFiles(held, files)
		}
		return nil
	})
}

// undoCheckouts ends the checkouts that the request of startTime wrote, unless another has acknowledged them. It returns cause,
// which is errkind.OutcomeUnknown if its own may remain.
func (r *Registry) undoCheckouts(ctx context.Context, uid uint32, paths []string, startTime time.Time, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), namespace.DefaultTimeout)
	defer cancel()
	err := r.namespace.Policy.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		for _, path := range paths {
			if held := table.GetCheckout(path); held != nil && held.Uid == uid && held.UnixNano == startTime.UnixNano() && !held.IsRepeated {
				edit.SetCheckout(path, nil)
			}
		}
		return nil
	})
	if err != nil {
		return errkind.OutcomeUnknown.Errorf("the checkout may not protect every file, and must be repeated: %w", cause)
	}
	return cause
}

// CheckIn ends the checkouts of all of paths, or of none. isForced, which the caller allows only to an administrator,
// also ends other users', and records that.
func (r *Registry) CheckIn(ctx context.Context, credentials *namespace.Credentials, paths []string, isForced bool) (ended []*policypb.Checkout, err error) {
	author := r.namespace.GetAuthor(credentials)
	err = r.namespace.Policy.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		// A path that has become unreachable or a symlink is still checked in by its name. For other users that would reveal it.
		var literal, others []string
		for _, given := range paths {
			cleaned := path.Clean("/" + given)
			if held := table.GetCheckout(cleaned); held != nil && (held.Uid == credentials.UID || isForced) {
				literal = append(literal, cleaned)
			} else {
				others = append(others, given)
			}
		}
		others, err := r.findPaths(ctx, credentials, others, nil)
		if err != nil {
			return err
		}
		ended = nil
		for _, path := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(literal, others)))) {
			held := table.GetCheckout(path)
			switch {
			case held == nil:
				return newNotCheckedOutError(table, path)
			case held.Uid == credentials.UID:
			case !isForced:
				return policy.NewCheckedOutError(held)
			default:
				edit.OtherWrites = append(edit.OtherWrites, audit.NewWrite(audit.Event{
					Action: audit.ForcedCheckin, Path: held.Path, User: author.User, Host: author.Host, Detail: policy.DescribeHolder(held),
				}))
			}
			ended = append(ended, held)
			edit.SetCheckout(path, nil)
		}
		return nil
	})
	return ended, r.namespace.Policy.DescribeRefusal(ctx, credentials, err)
}

func newNotCheckedOutError(table *policy.Table, given string) error {
	for ancestor := given; ancestor != "/"; {
		if ancestor = path.Dir(ancestor); table.GetCheckout(ancestor) != nil {
			return errkind.NotFound.Errorf("%q has no checkout of its own: it is in the checked-out directory %q", given, ancestor)
		}
	}
	return errkind.NotFound.Errorf("%q is not checked out", given)
}

// List returns, in path order, the checkouts at, above and below a path. It omits other users' whose paths the user
// has not given and may not see.
func (r *Registry) List(ctx context.Context, credentials *namespace.Credentials, given string) ([]*policypb.Checkout, error) {
	paths, err := r.findPaths(ctx, credentials, []string{given}, nil)
	if err != nil {
		return nil, err
	}
	table, err := r.namespace.Policy.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	snapshot, err := r.namespace.Tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	var checkouts []*policypb.Checkout
	for checkout := range table.ListCheckouts() {
		checkedOut := string(checkout.Path)
		if !overlaps(paths[0], checkedOut) {
			continue
		}
		isVisible := credentials.IsRoot() || checkout.Uid == credentials.UID || isWithin(paths[0], checkedOut)
		if !isVisible {
			if isVisible, err = policy.IsPathVisible(ctx, snapshot, credentials, checkedOut); err != nil {
				return nil, err
			}
		}
		if isVisible {
			checkouts = append(checkouts, checkout)
		}
	}
	slices.SortFunc(checkouts, func(a, b *policypb.Checkout) int { return bytes.Compare(a.Path, b.Path) })
	return checkouts, nil
}
