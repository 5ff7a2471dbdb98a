// Package lease lets a peer use pointers without asking the ring. The leader's Table records which peers hold a
// pointer, and revokes it before it proposes a change, so a pointer in a peer's Cache cannot be stale.
//
// One short lease covers all the pointers of a peer's session. Every linearizable read renews it, and the answer
// carries the revocations that the peer has not acknowledged, so a renewal never overtakes one. A session outlives
// its lease: an idle peer sends nothing and delays no write, and its next read revalidates all its pointers at once.
//
// Sessions belong to a term and are not replicated. A new leader changes no pointer until every earlier lease has
// been reclaimed or has expired. See journal/read-leases.md.
package lease

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Duration is how long a holder uses its pointers, from when it sent the read that renewed them. It is part of the
	// wire protocol.
	Duration = 300 * time.Millisecond
	// MaxWait is how long the leader honors a lease. The excess over Duration allows for the drift of both clocks.
	MaxWait = Duration + Duration/10
)

// Clock returns the time since a fixed instant. It must keep running while the process or machine is suspended.
type Clock func() time.Duration

// ReadWallTime is the Clock of a test inside testing/synctest, where the wall clock never steps.
func ReadWallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// ReadBootTime is the Clock of a real machine.
func ReadBootTime() time.Duration {
	var now unix.Timespec
	// The call cannot block, so it bypasses Go's scheduler.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(now.Nano())
}
