package quota

import (
	"bytes"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
)

// linkGroup is the usage of the files that have names in exactly the same two or more directories. It counts once in each
// account that has one of them in its subtree.
type linkGroup struct {
	directories []id.Identity
	users       userUsages
}

func packIdentities(identities []id.Identity) (packed []byte) {
	for _, identity := range identities {
		packed = append(packed, identity[:]...)
	}
	return packed
}

// unpackIdentities ignores trailing bytes.
func unpackIdentities(packed []byte) (identities []id.Identity) {
	for ; len(packed) >= len(id.Identity{}); packed = packed[len(id.Identity{}):] {
		identities = append(identities, id.Identity(packed))
	}
	return identities
}

// isBelowLocked reports whether directory is top, or below it.
func (l *ledger) isBelowLocked(directory, top id.Identity) bool {
	for a, topAccount := l.accounts[directory], l.accounts[top]; a != nil; a = a.parent {
		if a == topAccount {
			return true
		}
	}
	return false
}

// hasAnyBelow reports whether one of directories is top, or below it.
func (l *ledger) hasAnyBelow(top id.Identity, directories []id.Identity) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(directories, func(directory id.Identity) bool { return l.isBelowLocked(directory, top) })
}

// sumSharedUsage returns the part of the usage of top that also has a name outside it, below one of others.
func (l *ledger) sumSharedUsage(top id.Identity, others []id.Identity) (total byteCounts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accounts[top] == nil || len(others) == 0 {
		return total
	}
	isInOthers := func(directory id.Identity) bool {
		return !l.isBelowLocked(directory, top) &&
			slices.ContainsFunc(others, func(other id.Identity) bool { return l.isBelowLocked(directory, other) })
	}
	for group := range l.accounts[top].groups {
		if slices.ContainsFunc(group.directories, isInOthers) {
			for _, usage := range group.users {
				total.add(usage.byteCounts, 1)
			}
		}
	}
	return total
}

func (l *ledger) addSharedUsageLocked(directories []id.Identity, usage userUsage, sign int64) {
	directories = slices.SortedFunc(slices.Values(directories), func(a, b id.Identity) int { return bytes.Compare(a[:], b[:]) })
	key := string(packIdentities(directories))
	group := l.groups[key]
	if group == nil {
		group = &linkGroup{directories: directories}
	} else {
		l.detachGroupLocked(group)
	}
	group.users.add(usage, sign)
	if group.users = slices.DeleteFunc(group.users, userUsage.isZero); len(group.users) == 0 {
		delete(l.groups, key)
		return
	}
	l.groups[key] = group
	l.attachGroupLocked(group)
}

// attachGroupLocked adds group to its directories and their ancestors.
func (l *ledger) attachGroupLocked(group *linkGroup) {
	for _, directory := range group.directories {
		for a := l.getAccountLocked(directory); a != nil && !a.groups[group]; a = a.parent {
			if a.groups == nil {
				a.groups = map[*linkGroup]bool{}
			}
			a.groups[group] = true
			a.sharedUsers.addAll(group.users, 1)
		}
	}
}

// detachGroupLocked is the inverse of attachGroupLocked.
func (l *ledger) detachGroupLocked(group *linkGroup) {
	for _, directory := range group.directories {
		for a := l.accounts[directory]; a != nil && a.groups[group]; a = a.parent {
			delete(a.groups, group)
			a.sharedUsers.addAll(group.users, -1)
		}
	}
}
