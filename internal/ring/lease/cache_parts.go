package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// A peer requests all classes of a directory once it has lacked more than maxRequestedClasses, each within
	// maxRequestInterval of its last grant.
	maxRequestedClasses = 4
	maxRequestInterval  = time.Second
	// maxListedClasses keeps a read of ringpb.MaxQueryIdentities directories within the size of a request.
	maxListedClasses = 32
	// So does maxCheckedNames, for the names of the checks of one directory.
	maxCheckedNames = 2
	// maxPartAge is how long parts are used after their last grant, which keeps the version that they are read from recent.
	maxPartAge = 10 * time.Second
)

// partEntry is a lease on the permissions of a directory, and on classes.
type partEntry struct {
	directory id.Identity
	classes   classSet
	// firstIndex is the commit index from which the leased parts are the same in every version.
	firstIndex     id.CommitIndex
	grantTime      time.Duration
	requestedCount int
	isUsed         bool // since the last renewal
}

func (c *Cache) findPartsLocked(directory id.Identity) *partEntry {
	if leased := c.parts[getPartPrefix(directory)]; leased != nil && leased.directory == directory {
		return leased
	}
	return nil
}

// isKnownCurrentLocked reports whether the parts that read needs are the same in read.Known as in the current version.
func (c *Cache) isKnownCurrentLocked(directory id.Identity, read *pointer.PartialRead, now time.Duration) bool {
	ownChanges := c.ownEntryChanges[directory]
	if read.Known.Version.IsZero() || c.commitCounts[directory] > len(ownChanges) {
		return false
	}
	for _, class := range read.Classes {
		if slices.ContainsFunc(ownChanges, func(change *pointer.EntryChange) bool { return slices.Contains(change.Classes, class) }) {
			return false
		}
	}
	if whole := c.entries[directory]; whole != nil {
		return read.Known.Index >= whole.pointer.Index
	}
	leased := c.findPartsLocked(directory)
	if leased == nil || read.Known.Index < leased.firstIndex || now-leased.grantTime > maxPartAge ||
		slices.ContainsFunc(read.Classes, func(class pointer.NameClass) bool { return !leased.classes.contains(class) }) {
		return false
	}
	leased.isUsed = true
	return true
}

// NewPartRequests returns the requests for the parts that reads need of identities.
func (c *Cache) NewPartRequests(identities []id.Identity, reads []pointer.PartialRead) (requests []*ringpb.PartRequest) {
	if c == nil || len(reads) == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, read := range reads {
		request, requestedCount := &ringpb.PartRequest{IdentityIndex: uint32(read.Position)}, 0
		request.Checks = newNameChecks(&read)
		if request.KnownIndex, request.DeclinesPointer = uint64(read.Known.Index), read.DeclinesLease; read.DeclinesLease {
			requests = append(requests, request)
			continue
		}
		if leased := c.findPartsLocked(identities[read.Position]); leased != nil && len(read.Classes) > 0 {
			if c.clock()-leased.grantTime > maxRequestInterval {
				leased.requestedCount = 0
			}
			for _, class := range read.Classes {
				if !leased.classes.contains(class) {
					leased.requestedCount++
				}
			}
			requestedCount = leased.requestedCount
		}
		if request.HasAllClasses = requestedCount > maxRequestedClasses || len(read.Classes) > maxListedClasses; !request.HasAllClasses {
			request.Classes = ringpb.PackNameClasses(read.Classes)
		}
		requests = append(requests, request)
	}
	return requests
}

// newNameChecks returns none if the leader cannot confirm read by its names.
func newNameChecks(read *pointer.PartialRead) []*ringpb.NameCheck {
	if read.Known.Version.IsZero() || len(read.Names) != len(read.Classes) || len(read.Names) > maxCheckedNames {
		return nil
	}
	checks := []*ringpb.NameCheck{{Version: slices.Clone(read.Known.Version[:])}}
	for _, name := range read.Names {
		if hash := ringpb.PackNameHashes([]pointer.NameHash{name.Hash}); name.Version.IsZero() {
			checks[0].NameHashes = append(checks[0].NameHashes, hash...)
		} else {
			checks = append(checks, &ringpb.NameCheck{Version: name.Version[:], NameHashes: hash})
		}
	}
	return checks
}

// addPartsLocked takes a grant that was made with granted as the pointer of directory.
func (c *Cache) addPartsLocked(read *Read, directory id.Identity, grant *ringpb.PartGrant, granted pointer.Pointer) {
	if granted.Version.IsZero() || read.canceled[directory] || read.canceled[getPartKey(directory, allParts)] {
		return
	}
	var classes classSet
	copy(classes[:], grant.ClassBits)
	for key := range read.canceled {
		if prefix, part := splitPartKey(key); prefix == getPartPrefix(directory) {
			classes.remove(part)
		}
	}
	leased := c.findPartsLocked(directory)
	if leased == nil {
		leased = &partEntry{directory: directory}
		c.parts[getPartPrefix(directory)] = leased
	}
	leased.classes.addSet(&classes)
	leased.firstIndex, leased.grantTime = max(leased.firstIndex, cmp.Or(id.CommitIndex(grant.UnchangedSinceIndex), granted.Index)), read.sendTime
}

// revokePartsLocked ignores a key that is not of a part.
func (c *Cache) revokePartsLocked(key id.Identity) {
	prefix, part := splitPartKey(key)
	if leased := c.parts[prefix]; part == allParts {
		delete(c.parts, prefix)
	} else if leased != nil {
		leased.classes.remove(part)
	}
}

// takeUsedDirectoriesLocked returns the directories whose parts were used since the last call. A renewal requests their
// pointers, which it gets once they are no longer busy.
func (c *Cache) takeUsedDirectoriesLocked() (directories []id.Identity) {
	for _, leased := range c.parts {
		if leased.isUsed && len(directories) < ringpb.MaxQueryIdentities {
			leased.isUsed, directories = false, append(directories, leased.directory)
		}
	}
	return directories
}
