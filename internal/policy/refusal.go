package policy

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Caller is the user to whom a refusal or listing goes.
type Caller interface {
	GetUID() uint32
	// GetDirectoryAccess reports whether the user may look up the names of a directory, and also list them.
	GetDirectoryAccess(directory *version.Root) (canSearch, canList bool)
}

// refusal is an error that says nothing about the path of its checkout or quota. DescribeRefusal adds what a caller may see.
type refusal struct {
	error
	checkout *policypb.Checkout
	quota    *policypb.Quota
	// details follows the path in the full message.
	details string
}

func (r *refusal) Unwrap() error { return r.error }

// DescribeHolder says who has checkout, since when, and why.
func DescribeHolder(checkout *policypb.Checkout) string {
	startTime := time.Unix(0, checkout.UnixNano).Format("2006-01-02 15:04:05 MST")
	text := fmt.Sprintf("checked out by %q on %q since %s", checkout.User, checkout.Host, startTime)
	if checkout.Message != "" {
		text += fmt.Sprintf(": %q", checkout.Message)
	}
	return text
}

// NewCheckedOutError returns the refusal of another user's change, for DescribeRefusal.
func NewCheckedOutError(checkout *policypb.Checkout) error {
	return &refusal{
		error:    errkind.CheckedOut.Errorf("it is checked out by %q, under a path that you may not list", checkout.User),
		checkout: checkout, details: "is " + DescribeHolder(checkout),
	}
}

// DescribeRefusal returns err with the path and the details of the checkout or quota that caused it, if caller may see those.
func (e *Enforcer) DescribeRefusal(ctx context.Context, caller Caller, err error) error {
	refused, isRefusal := errors.AsType[*refusal](err)
	if !isRefusal {
		return err
	}
	snapshot, readErr := e.tree.Pin(ctx)
	shownPath, isVisible := string(refused.checkout.GetPath()), false
	switch {
	case readErr != nil:
	case refused.quota != nil:
		shownPath, isVisible, readErr = FindQuotaPath(ctx, snapshot, caller, refused.quota)
	default:
		isVisible, readErr = IsPathVisible(ctx, snapshot, caller, shownPath)
	}
	switch kind := errkind.Of(err); {
	case readErr != nil || !isVisible:
		return refused.error
	case kind == errkind.QuotaExceeded:
		return kind.Errorf("quota exceeded: %q %s", shownPath, refused.details)
	default:
		return kind.Errorf("%q %s", shownPath, refused.details)
	}
}

// IsPathVisible reports whether caller may learn a canonical path, whose last name need not exist.
func IsPathVisible(ctx context.Context, snapshot *tree.Snapshot, caller Caller, treePath string) (bool, error) {
	_, isVisible, err := resolvePath(ctx, snapshot, caller, treePath)
	return isVisible, err
}

// resolvePath follows no symlink. A name is visible in a directory that caller may list, or may search if it is caller's own.
// Nothing is visible below a missing directory, which may have been private. A nil caller is root.
func resolvePath(ctx context.Context, snapshot *tree.Snapshot, caller Caller, treePath string) (node tree.Node, isVisible bool, err error) {
	isRoot := caller == nil || caller.GetUID() == 0
	node, err = snapshot.Load(ctx, id.RootIdentity)
	isVisible = true
	for name := range strings.FieldsFuncSeq(treePath, func(character rune) bool { return character == '/' }) {
		if err != nil || !node.IsDirectory() {
			return tree.Node{}, isRoot && err == nil, err
		}
		directory := node.Root
		if node, err = snapshot.Lookup(ctx, node, name); !isRoot {
			canSearch, canList := caller.GetDirectoryAccess(directory)
			isVisible = isVisible && (canList || canSearch && node.Exists() && node.Root.UID == caller.GetUID())
		}
	}
	return node, isVisible && err == nil, err
}

// FindQuotaPath returns the present path of the directory of quota, and whether caller may see that path and the usage.
func FindQuotaPath(ctx context.Context, snapshot *tree.Snapshot, caller Caller, quota *policypb.Quota) (string, bool, error) {
	quotaPath, directory := path.Clean(string(quota.Path)), id.Identity(quota.Directory)
	node, isVisible, err := resolvePath(ctx, snapshot, caller, quotaPath)
	if err == nil && node.Identity != directory {
		var movedPath string
		if movedPath, err = snapshot.FindPath(ctx, directory); errors.Is(err, errkind.NotFound) { // It was removed as it got its quota.
			return quotaPath, caller.GetUID() == 0, nil
		} else if quotaPath = movedPath; err == nil {
			node, isVisible, err = resolvePath(ctx, snapshot, caller, quotaPath)
		}
	}
	if err != nil || !isVisible || !node.IsDirectory() {
		return quotaPath, false, err
	}
	_, canList := caller.GetDirectoryAccess(node.Root)
	return quotaPath, canList, nil
}
