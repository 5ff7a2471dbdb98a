// Package errkind classifies errors. An error gets its kind once, where it arises. The kind survives wrapping and
// RPC, and is translated at the edge: to an errno in the mount and to an exit code in the command line.
package errkind

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

// Kind is a class of error. It is itself an error, so errors.Is(err, errkind.Stale) tests for it.
// The numbers are part of the wire protocol: append new kinds and never renumber.
type Kind uint8

// The error kinds.
const (
	None           Kind = iota // no error
	Internal                   // unclassified failure
	Invalid                    // malformed argument or message
	Stale                      // the update names a version that is no longer current
	Unavailable                // the operation was not performed, and nothing was changed
	OutcomeUnknown             // a timeout or lost connection after the request may have been delivered
	NotFound
	Exists
	NotDirectory
	IsDirectory
	NotEmpty
	AccessDenied // permission bits, or a certificate's role, deny the operation
	NotPermitted // only the owner or root may perform the operation
	NoSpace
	Corrupt    // stored bytes fail their hash, checksum or decoding
	Overloaded // refused by backpressure, and nothing was changed
	Canceled
	Expired // the commit index, version or epoch is past retention
	TooLarge
	NameTooLong
	SymlinkLoop
	ReadOnly
	NoAttribute
	WouldBlock // another owner holds a conflicting lock
	Unsupported
	LockLost // the lock session on which the operation depends has expired, and nothing was changed
	TooManyLocks
	Deadlock
	CheckedOut // another user has checked the path out
	QuotaExceeded
	TooManyLinks
)

var descriptions = [...]struct {
	text  string
	errno syscall.Errno
}{
	None:           {"no error", 0},
	Internal:       {"internal error", syscall.EIO},
	Invalid:        {"invalid argument", syscall.EINVAL},
	Stale:          {"stale update", syscall.ESTALE},
	Unavailable:    {"unavailable", syscall.EIO},
	OutcomeUnknown: {"outcome unknown", syscall.EIO},
	NotFound:       {"no such file or directory", syscall.ENOENT},
	Exists:         {"file exists", syscall.EEXIST},
	NotDirectory:   {"not a directory", syscall.ENOTDIR},
	IsDirectory:    {"is a directory", syscall.EISDIR},
	NotEmpty:       {"directory not empty", syscall.ENOTEMPTY},
	AccessDenied:   {"permission denied", syscall.EACCES},
	NotPermitted:   {"operation not permitted", syscall.EPERM},
	NoSpace:        {"no space left", syscall.ENOSPC},
	Corrupt:        {"corrupt data", syscall.EIO},
	Overloaded:     {"overloaded", syscall.EIO},
	Canceled:       {"canceled", syscall.EINTR},
	Expired:        {"past retention", syscall.ENOENT},
	TooLarge:       {"too large", syscall.EFBIG},
	NameTooLong:    {"file name too long", syscall.ENAMETOOLONG},
	SymlinkLoop:    {"too many levels of symbolic links", syscall.ELOOP},
	ReadOnly:       {"read-only file system", syscall.EROFS},
	NoAttribute:    {"no such attribute", syscall.Errno(0x3d)}, // ENODATA, which package syscall lacks on some ports
	WouldBlock:     {"locked", syscall.EAGAIN},
	Unsupported:    {"operation not supported", syscall.EOPNOTSUPP},
	LockLost:       {"the lock has expired", syscall.EIO},
	TooManyLocks:   {"too many locks", syscall.ENOLCK},
	Deadlock:       {"waiting for the lock would deadlock", syscall.EDEADLK},
	CheckedOut:     {"another user has checked it out", syscall.EACCES},
	QuotaExceeded:  {"quota exceeded", syscall.EDQUOT},
	TooManyLinks:   {"too many links", syscall.EMLINK},
}

// normalize maps a kind from a later release to Internal.
func (k Kind) normalize() Kind {
	if int(k) >= len(descriptions) {
		return Internal
	}
	return k
}

func (k Kind) Error() string { return descriptions[k.normalize()].text }

// Errno returns the error number that the mount reports for k.
func (k Kind) Errno() syscall.Errno { return descriptions[k.normalize()].errno }

// Errorf returns an error of kind k whose text is the formatted message alone. A cause wrapped with %w stays
// reachable through errors.Is and errors.As, except for its kind, which k replaces.
func (k Kind) Errorf(format string, arguments ...any) error {
	return &classifiedError{kind: k, cause: fmt.Errorf(format, arguments...)}
}

type classifiedError struct {
	kind  Kind
	cause error
}

func (e *classifiedError) Error() string { return e.cause.Error() }

func (e *classifiedError) Is(target error) bool {
	if kind, isKind := target.(Kind); isKind {
		return kind == e.kind
	}
	return errors.Is(e.cause, target)
}

func (e *classifiedError) As(target any) bool {
	if kind, isKind := target.(*Kind); isKind {
		*kind = e.kind
		return true
	}
	return errors.As(e.cause, target)
}

// Of returns the kind of err. An unclassified context deadline is Unavailable, so code that may have changed
// state must classify its own timeouts as OutcomeUnknown.
func Of(err error) Kind {
	if err == nil {
		return None
	}
	if kind, isKind := errors.AsType[Kind](err); isKind {
		return kind
	}
	switch {
	case errors.Is(err, context.Canceled):
		return Canceled
	case errors.Is(err, context.DeadlineExceeded):
		return Unavailable
	case errors.Is(err, syscall.ENOSPC):
		return NoSpace
	}
	return Internal
}

// NewContextError describes action, which the end of ctx interrupted.
func NewContextError(ctx context.Context, action string) error {
	return Of(ctx.Err()).Errorf("%s: %w", action, ctx.Err())
}
