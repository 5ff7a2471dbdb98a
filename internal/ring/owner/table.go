// Package owner lets the ring leader name one peer that commits all changes of a contended directory. That affects only
// where peers send their changes, so it is not replicated, and a wrong owner costs only time. See journal/directory-owners.md.
package owner

import (
	"cmp"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// An owner that reports itself slow is kept for a grace period from its start. That doubles, up to maxGracePeriod, while
	// each successor is slow too, as it is when the cause is not the owner.
	maxGracePeriod = 8 * time.Second
	// An owner on a slower machine than an origin's is kept for minTenure. A directory that is contended only briefly gains nothing from a change.
	minTenure = time.Second
	// maxDirectoryCount bounds the table. Further directories get no owner.
	maxDirectoryCount = 1 << 16
)

type tenure struct {
	address           string
	startTime, expiry time.Time
	gracePeriod       time.Duration
	isSlow            bool
	// candidate is the least loaded other peer that has recently claimed the directory.
	candidate candidate
}

type candidate struct {
	address string
	load    float32
	time    time.Time
}

// Table is safe for concurrent use, and the zero value is empty.
type Table struct {
	mutex     sync.RWMutex
	tenures   map[id.Identity]*tenure
	sweepTime time.Time
}

// Claim returns the address of the directory's owner after claim, or "" if it has none.
func (t *Table) Claim(directory id.Identity, claim *ringpb.DirectoryClaim) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, address := time.Now(), strings.Clone(claim.Address)
	t.sweepLocked(now)
	current := t.tenures[directory]
	switch {
	case current == nil && len(t.tenures) >= maxDirectoryCount:
		return ""
	case current == nil:
		current = &tenure{}
		t.tenures[directory] = current
		current.start(cmp.Or(strings.Clone(claim.KnownOwner), address), now)
	case address == current.address && claim.IsRenewal:
		current.expiry, current.isSlow = now.Add(pointer.OwnerTimeout), claim.IsSlow
	case claim.SlowerOwner == current.address && now.Sub(current.startTime) >= max(minTenure, current.gracePeriod):
		current.isSlow = true // The cause may be the directory's load, which would slow the successor too.
		current.start(address, now)
	case !claim.IsRenewal:
		if address != current.address && (claim.Load < current.candidate.load || address == current.candidate.address || now.Sub(current.candidate.time) > pointer.OwnerTimeout) {
			current.candidate = candidate{address, claim.Load, now}
		}
		if now.Before(current.expiry) && (!current.isSlow || now.Sub(current.startTime) < current.gracePeriod) {
			break
		}
		if now.Sub(current.candidate.time) <= pointer.OwnerTimeout {
			current.start(current.candidate.address, now)
		} else if !now.Before(current.expiry) {
			current.start(address, now)
		}
	case !now.Before(current.expiry):
		current.start(address, now)
	}
	return current.address
}

func (t *tenure) start(address string, now time.Time) {
	gracePeriod := pointer.OwnerTimeout
	if t.isSlow && now.Sub(t.startTime) < t.gracePeriod+2*pointer.OwnerTimeout {
		gracePeriod = min(2*t.gracePeriod, maxGracePeriod)
	}
	*t = tenure{address: address, startTime: now, expiry: now.Add(pointer.OwnerTimeout), gracePeriod: gracePeriod}
}

func (t *Table) sweepLocked(now time.Time) {
	if t.tenures == nil {
		t.tenures = map[id.Identity]*tenure{}
	}
	if now.Sub(t.sweepTime) > time.Second {
		t.sweepTime = now
		maps.DeleteFunc(t.tenures, func(_ id.Identity, ended *tenure) bool { return now.Sub(ended.expiry) > time.Second })
	}
}

// ListOwners returns the owners of those of identities that have one.
func (t *Table) ListOwners(identities []id.Identity) (owners []*ringpb.DirectoryOwner) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for index := 0; index < len(identities) && len(t.tenures) > 0; index++ {
		if current := t.tenures[identities[index]]; current != nil && time.Now().Before(current.expiry) {
			owners = append(owners, &ringpb.DirectoryOwner{Directory: identities[index][:], Address: current.address})
		}
	}
	return owners
}
