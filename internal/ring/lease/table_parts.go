package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// A burst is a series of changes of a directory's entries, each within maxBusyInterval of the last. Once minBusyRounds of them
	// have revoked its pointer, that is not leased until the burst ends. One that nobody reads, as in a publish, has no effect.
	minBusyRounds   = 4
	maxBusyInterval = 125 * time.Millisecond
	// A change that settles minBusyOperations of other peers starts a burst by itself, and the next may follow within maxBatchInterval.
	// Otherwise hundreds of peers would get the pointer after one slow batch, and their revocations would make the next one slow.
	minBusyOperations = 4
	maxBatchInterval  = 750 * time.Millisecond
	// No class is leased while a directory's changeRate.classCount exceeds maxChangedClasses: 500 to 1,000 names a second.
	maxChangedClasses = 1000
	// maxClassRevocations is how many classes are revoked from a holder, after its last request, before all of them are.
	maxClassRevocations = 16
	// maxPartHolders bounds the table to about 40 MiB.
	maxPartHolders = 1 << 16
)

// partHolder is one session's lease on the permissions of a directory, and on classes.
type partHolder struct {
	*session
	classes         classSet
	revocationCount int // since its last request
}

// changeRate describes the recent changes of a directory's entries.
type changeRate struct {
	lastTime time.Time
	// burstEnd is when the burst ends, unless another change precedes that.
	burstEnd   time.Time
	roundCount int // the changes of this burst that have revoked the pointer
	classCount int // halved by each Maintain
}

func (t *Table) recordEntryChangeLocked(directory id.Identity, change *ringpb.EntryChange, operationCount int, hasRevokedPointer bool, now time.Time) {
	rate := t.changeRates[directory]
	if now.After(rate.burstEnd) {
		rate.roundCount = 0
	}
	if hasRevokedPointer {
		rate.roundCount++
	}
	if operationCount >= minBusyOperations {
		rate.roundCount, rate.burstEnd = minBusyRounds, now.Add(maxBatchInterval)
	} else if rate.burstEnd.Sub(now) < maxBusyInterval {
		rate.burstEnd = now.Add(maxBusyInterval)
	}
	rate.lastTime, rate.classCount = now, rate.classCount+len(change.Classes)/ringpb.NameClassSize
	t.changeRates[directory] = rate
}

func (t *Table) isBusyLocked(directory id.Identity) bool {
	rate := t.changeRates[directory]
	return rate.roundCount >= minBusyRounds && !time.Now().After(rate.burstEnd)
}

// grantPartsLocked returns nil if it leases no part of directory.
func (t *Table) grantPartsLocked(directory id.Identity, request *ringpb.PartRequest, holder *session) *ringpb.PartGrant {
	state, holders := t.changing[directory], t.partHolders[directory]
	if state.batchCount > len(state.entryChanges) {
		return nil
	}
	position := slices.IndexFunc(holders, func(other *partHolder) bool { return other.session == holder })
	if position < 0 {
		if t.partHolderCount >= maxPartHolders || holder.lateness.isRefused(getPartKey(directory, allParts)) ||
			t.revocationRounds[getPartKey(directory, allParts)] >= maxRevocationRounds {
			return nil
		}
		position, holders = len(holders), append(holders, &partHolder{session: holder})
		t.partHolders[directory], t.partHolderCount = holders, t.partHolderCount+1
	}
	grant := &ringpb.PartGrant{IdentityIndex: request.IdentityIndex}
	if !request.HasAllClasses && len(request.Classes) == 0 ||
		t.changeRates[directory].classCount > maxChangedClasses || holder.lateness.isRefused(getPartKey(directory, allClasses)) {
		return grant
	}
	var granted classSet
	if request.HasAllClasses {
		granted = fullClassSet
	}
	for class := range listClasses(request.Classes) {
		granted.add(class)
	}
	for _, change := range state.entryChanges {
		for class := range listClasses(change.Classes) {
			granted.remove(class)
		}
	}
	holders[position].classes.addSet(&granted)
	holders[position].revocationCount, grant.ClassBits = 0, granted[:]
	return grant
}

// revokePartsLocked calls revoke for the parts of directory that change touches, or for all if that is nil. The peer
// with token keeps its parts.
func (t *Table) revokePartsLocked(directory id.Identity, change *ringpb.EntryChange, token uint64, revoke func(*session, id.Identity)) {
	holders := t.partHolders[directory]
	if len(holders) == 0 {
		return
	}
	if change == nil {
		t.revocationRounds[getPartKey(directory, allParts)]++
		t.removePartHoldersLocked(directory, func(holder *partHolder) bool {
			if holder.token != token {
				revoke(holder.session, getPartKey(directory, allParts))
			}
			return holder.token != token
		})
		return
	}
	for class := range listClasses(change.Classes) {
		for _, holder := range holders {
			if holder.token == token || !holder.classes.contains(class) {
				continue
			}
			revoked := class
			if holder.revocationCount++; holder.revocationCount > maxClassRevocations {
				revoked = allClasses
			}
			holder.classes.remove(revoked)
			holder.lateness.recordRevocation(getPartKey(directory, allClasses), false, time.Now())
			revoke(holder.session, getPartKey(directory, revoked))
		}
	}
}

func (t *Table) removePartHoldersLocked(directory id.Identity, shouldRemove func(*partHolder) bool) {
	previousCount, holders := len(t.partHolders[directory]), slices.DeleteFunc(t.partHolders[directory], shouldRemove)
	if t.partHolders[directory], t.partHolderCount = holders, t.partHolderCount-previousCount+len(holders); len(holders) == 0 {
		delete(t.partHolders, directory)
	}
}

// maintainParts ages the change rates, and ends the leases on parts of the directories that have become quiet.
func (t *Table) maintainParts() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.changeRates, func(_ id.Identity, rate changeRate) bool { return time.Since(rate.lastTime) > time.Second })
	for directory, rate := range t.changeRates {
		rate.classCount /= 2
		t.changeRates[directory] = rate
	}
	for directory := range t.partHolders {
		_, isChanging := t.changeRates[directory]
		t.removePartHoldersLocked(directory, func(holder *partHolder) bool {
			// A holder whose lease has expired learns of the revocation with its next renewal, so no change need wait for it.
			isRemoved := t.sessions[holder.number] == nil || !isChanging && time.Until(holder.expiry) <= 0
			if isRemoved {
				key := getPartKey(directory, allParts)
				holder.unacknowledged = append(holder.unacknowledged, key[:]...)
			}
			return isRemoved
		})
	}
}
