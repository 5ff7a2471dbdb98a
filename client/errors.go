package client

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
)

// The classes of error, for errors.Is. An error also matches fs.ErrNotExist, fs.ErrExist and fs.ErrPermission where
// the same failure in a mount would.
var (
	// ErrStale refuses an update that names a version which is no longer current.
	ErrStale error = errkind.Stale
	// ErrUnavailable means that the operation could not be performed in time, and nothing was changed.
	ErrUnavailable error = errkind.Unavailable
	// ErrOutcomeUnknown means that a change was sent and not answered. It may have been saved, or may yet be.
	ErrOutcomeUnknown error = errkind.OutcomeUnknown
	// ErrOverloaded means that the request was refused by backpressure, and nothing was changed.
	ErrOverloaded error = errkind.Overloaded
	// ErrExpired means that the time, commit index or version is past retention.
	ErrExpired error = errkind.Expired
	// ErrCheckedOut refuses a change to a path that another user has checked out. Its text names that user.
	ErrCheckedOut error = errkind.CheckedOut
	// ErrNoPeer means that the socket accepts no connection. Such an error is also ErrUnavailable.
	ErrNoPeer = errors.New("cannot connect to a peer")

	ErrNotFound      error = errkind.NotFound      // ENOENT
	ErrExists        error = errkind.Exists        // EEXIST
	ErrNotDirectory  error = errkind.NotDirectory  // ENOTDIR
	ErrIsDirectory   error = errkind.IsDirectory   // EISDIR
	ErrNotEmpty      error = errkind.NotEmpty      // ENOTEMPTY
	ErrAccessDenied  error = errkind.AccessDenied  // EACCES
	ErrNotPermitted  error = errkind.NotPermitted  // EPERM
	ErrReadOnly      error = errkind.ReadOnly      // EROFS
	ErrNoSpace       error = errkind.NoSpace       // ENOSPC
	ErrQuotaExceeded error = errkind.QuotaExceeded // EDQUOT
	ErrInvalid       error = errkind.Invalid       // EINVAL
	ErrTooLarge      error = errkind.TooLarge      // EFBIG
)

// peerError is an error that a request returned.
type peerError struct{ error }

// Is matches the errors of package fs by the kind alone, so that a missing socket does not pass for a missing file.
func (e peerError) Is(target error) bool {
	if target == fs.ErrNotExist || target == fs.ErrExist || target == fs.ErrPermission {
		return errkind.Of(e.error).Errno().Is(target)
	}
	return errors.Is(e.error, target)
}

func (e peerError) As(target any) bool { return errors.As(e.error, target) }

// addPath prefixes err, which may be nil, with the path that it concerns, unless the peer has done so.
func addPath(err error, path string) error {
	if err == nil || strings.HasPrefix(err.Error(), strconv.Quote(path)) {
		return err
	}
	return fmt.Errorf("%q: %w", path, err)
}
