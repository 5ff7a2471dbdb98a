package traffic

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

var errorCodes = map[error]string{
	client.ErrStale: "ErrStale", client.ErrUnavailable: "ErrUnavailable", client.ErrOutcomeUnknown: "ErrOutcomeUnknown",
	client.ErrOverloaded: "ErrOverloaded", client.ErrExpired: "ErrExpired", client.ErrNotFound: "ErrNotFound",
	client.ErrExists: "ErrExists", client.ErrNoSpace: "ErrNoSpace", errInvalidContent: "invalid content", errNotMounted: "not mounted",
	errTaskStart: "not started", errNeverCommitted: "never committed",
}

// refusalCodes are the errors that state that the precondition of an operation was false.
var refusalCodes = map[history.Kind][]string{
	history.Swap:   {"ESTALE", "ErrStale", "EEXIST", "ErrExists", "ENOENT", "ErrNotFound"},
	history.Rename: {"ESTALE"},
	history.Remove: {"ENOENT", "ErrNotFound"},
	history.Probe:  {"ENOENT", "ErrNotFound"},
}

func getErrorCode(err error) string {
	for target, code := range errorCodes {
		if errors.Is(err, target) {
			return code
		}
	}
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		return unix.ErrnoName(errno)
	}
	return "other"
}

// classifyError stores err in operation, and returns what the manual lets a caller conclude from it.
func classifyError(operation *history.Operation, err error) history.Outcome {
	if err == nil {
		return history.Succeeded
	}
	if kind := operation.Kind; errors.Is(err, fs.ErrNotExist) && (kind == history.Read || kind == history.Stat || kind == history.Exists) {
		operation.Kind, operation.Value, operation.Error = history.Read, history.Absent, err.Error()
		return history.Succeeded
	}
	operation.ErrorCode, operation.Error = getErrorCode(err), err.Error()
	switch {
	case slices.Contains(refusalCodes[operation.Kind], operation.ErrorCode):
		return history.Refused
	case operation.IsChange() && slices.Contains([]string{"EIO", "ENOTCONN", "ECONNABORTED", "ErrOutcomeUnknown"}, operation.ErrorCode):
		return history.Unknown
	}
	return history.Failed
}
