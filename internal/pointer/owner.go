package pointer

import (
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// OwnerTimeout is how long the leader names a directory's owner after that peer's last renewal.
const OwnerTimeout = 500 * time.Millisecond

// DirectoryClaim offers this peer as the owner of a directory: the peer to which others send their changes of it.
type DirectoryClaim struct {
	Directory id.Identity
	// Nominee, if not empty, is the address of another peer for which this one claims the directory.
	Nominee string
	// Load is the number of runnable threads for each core. The leader prefers the lowest.
	Load float32
	// SlowerOwner, if not empty, is the address of an owner whose machine is much slower than this one.
	SlowerOwner string
	// IsRenewal states that this peer is committing others' changes, and IsSlow that they wait long.
	IsRenewal, IsSlow bool
}
