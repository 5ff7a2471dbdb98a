package mount

import (
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/openfile"
)

// Each lookup renews a file's attributes, so their timeout matters only to descriptors and to bind mounts of one file.
// A descriptor keeps its version, but a bind mount must show the current one.
const (
	// lookupAttributeTimeout covers the rest of the caller's system call, and the fstat and read that follow an open.
	lookupAttributeTimeout = 10 * time.Millisecond
	// openAttributeTimeout is how an open file comes to be checked for appends.
	openAttributeTimeout = time.Second
	// directAccessPeriod is how long lookups give no timeout after a closed file was reached without one.
	directAccessPeriod = time.Minute
)

// fileAttributes records what the kernel may have cached of a current file's attributes.
type fileAttributes struct {
	// hasOpenTimeout is set if a reply has given the timeout of an open file since the last release.
	hasOpenTimeout atomic.Bool
	// directAccessTime is when the attributes of the closed file were last requested, in Unix nanoseconds.
	directAccessTime atomic.Int64
}

func (a *fileAttributes) getLookupTimeout(state openfile.State) time.Duration {
	if accessTime := a.directAccessTime.Load(); state.ChecksEachRead || state.HasProvisionalTimes || accessTime != 0 && time.Since(time.Unix(0, accessTime)) < directAccessPeriod {
		return 0
	}
	return lookupAttributeTimeout
}

// recordReply returns the timeout of the attributes in a reply to GETATTR or SETATTR.
func (a *fileAttributes) recordReply(state openfile.State, isOpen bool) time.Duration {
	if !isOpen {
		return 0
	}
	if a.hasOpenTimeout.Store(true); state.ChecksEachRead {
		return 0
	}
	return openAttributeTimeout
}
