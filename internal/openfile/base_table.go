package openfile

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
)

const (
	// entriesPerGeneration bounds the memory of a process that reads the whole tree. A name takes three entries, so a
	// process keeps the bases of the 100,000 names that it used last, and separately of as many scene files.
	entriesPerGeneration = 300_000
	evictedKeyBits       = 1 << 23
)

// base is what a process knows of the file under one name.
type base struct {
	// Base is zero if the process has never read the name, and absentBase if it knows the name to be unused.
	namespace.Base
	// isUnconfirmed reports that the process has opened this content, but may still hold older content in its place.
	isUnconfirmed bool
	// isUnread reports that it has not read one byte of this content, so that the older content is all that it can have.
	isUnread bool
	// isAssumed reports that it has only opened the file read-write, and may never have read any version.
	isAssumed bool
	// isInherited reports that the path led to another directory when the process read it.
	isInherited bool
	// mayBeOwnDirectory reports that the process's user has since moved a directory or created a symlink through this mount.
	mayBeOwnDirectory bool
	// reloadCount is the number of opens that have tried to confirm the content.
	reloadCount uint8
}

// absentBase matches no existing file.
var absentBase = namespace.Base{ContentSequence: 1}

// uncertainIdentity is that of no file, so it has no content entry.
var uncertainIdentity = id.Identity(bytes.Repeat([]byte{0xff}, len(id.Identity{})))

func (b base) isKnown() bool { return b.Base != namespace.Base{} }

// baseEntry is the value of a key. Under the key of a name or path it has the identity of the file, and under the key
// of an identity the content, so that a save under one name advances the base of all.
type baseEntry struct {
	Identity        id.Identity
	ContentSequence uint64
	Flags           uint8
	ReloadCount     uint8
}

const (
	entryPresent = 1 << iota
	entryUnconfirmed
	entryProtected // from eviction by other entries
	entryUnread
	entryAssumed
)

func hashKey(kind byte, identity id.Identity, text string) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write([]byte{kind})
	_, _ = digest.Write(identity[:])
	_, _ = digest.WriteString(text)
	return digest.Sum64()
}

// getEntryKey survives the renaming of the directory.
func (n Name) getEntryKey() uint64 { return hashKey('e', n.Directory, n.Name) }

func getContentKey(identity id.Identity) uint64 { return hashKey('c', identity, "") }

func getLockKey(identity id.Identity) uint64 { return hashKey('l', identity, "") }

// baseTable has the bases of one process. It is guarded by Table.mu, and its zero value stays empty.
type baseTable struct {
	owner logOwner
	// generations are searched in order: recent entries, older entries, and protected entries older than those.
	generations [3]map[uint64]baseEntry
	// evictedKeys is a Bloom filter. If hasUnknownEvictions is set, any key may have been evicted.
	evictedKeys         []uint64
	hasUnknownEvictions bool
	hasOwnDirectoryMove bool
	// symlinks are those that its calls in progress have followed, the last one last.
	symlinks []followedSymlink
}

func (t *baseTable) find(key uint64) baseEntry {
	for _, generation := range t.generations {
		if entry, isKnown := generation[key]; isKnown {
			return entry
		}
	}
	return baseEntry{}
}

func (t *baseTable) get(name Name) base {
	key := name.getEntryKey()
	named, isInherited := t.find(key), false
	if named.Flags == 0 {
		for _, pathKey := range t.listPathKeys(name) {
			if named, isInherited = t.find(pathKey), true; named.Flags != 0 {
				break
			}
		}
	}
	if named.Flags != 0 && named.Identity.IsZero() {
		return base{Base: absentBase, isInherited: isInherited}
	}
	var known base
	if named.Flags != 0 {
		known = t.getContent(named.Identity)
	}
	if !known.isKnown() {
		return base{isUnconfirmed: named.Flags != 0 || t.mayHaveEvicted(key)}
	}
	known.isInherited, known.mayBeOwnDirectory = isInherited, isInherited && t.hasOwnDirectoryMove
	return known
}

func (t *baseTable) getContent(identity id.Identity) base {
	entry := t.find(getContentKey(identity))
	return base{
		Base:          namespace.Base{Identity: entry.Identity, ContentSequence: entry.ContentSequence},
		isUnconfirmed: entry.Flags&entryUnconfirmed != 0, isUnread: entry.Flags&entryUnread != 0,
		isAssumed: entry.Flags&entryAssumed != 0, reloadCount: entry.ReloadCount,
	}
}

// set gives name the base known, or none if that is zero.
func (t *baseTable) set(name Name, known base, isScene bool) {
	named := baseEntry{Identity: known.Identity}
	if known.isKnown() {
		if named.Flags = entryPresent; isScene {
			named.Flags |= entryProtected
		}
	}
	t.storeName(name, named)
	if !known.Identity.IsZero() {
		t.storeContent(known, named.Flags)
	}
	t.owner.flush()
}

// setUncertain leaves name without a base, and has the process's next overwrite of someone else's content listed.
func (t *baseTable) setUncertain(name Name) {
	named := baseEntry{Identity: uncertainIdentity, Flags: entryPresent}
	t.storeName(name, named)
	t.owner.flush()
}

func (t *baseTable) storeName(name Name, named baseEntry) {
	t.store(name.getEntryKey(), named)
	for _, pathKey := range t.listPathKeys(name) {
		t.store(pathKey, named)
	}
	t.storeSymlinks()
}

// setContent changes the base of every name of known.Identity.
func (t *baseTable) setContent(known base) {
	t.storeContent(known, entryPresent)
	t.owner.flush()
}

func (t *baseTable) storeContent(known base, flags uint8) {
	key := getContentKey(known.Identity)
	if flags |= t.find(key).Flags & entryProtected; known.isUnconfirmed {
		flags |= entryUnconfirmed
	}
	if known.isAssumed {
		flags |= entryAssumed
	}
	if known.isUnread {
		flags |= entryUnread
	}
	t.store(key, baseEntry{Identity: known.Identity, ContentSequence: known.ContentSequence, Flags: flags, ReloadCount: known.reloadCount})
}

// setMarker stores or removes a protected entry that stands for identity itself.
func (t *baseTable) setMarker(key uint64, marked namespace.Base, isPresent bool) {
	entry := baseEntry{Identity: marked.Identity, ContentSequence: marked.ContentSequence}
	if isPresent {
		entry.Flags = entryPresent | entryProtected
	}
	t.store(key, entry)
	t.owner.flush()
}

// store deletes key if entry has no flags.
func (t *baseTable) store(key uint64, entry baseEntry) {
	if t.owner.log == nil || t.generations[0][key] == entry || (entry.Flags == 0 && t.find(key).Flags == 0) {
		return
	}
	t.owner.append(key, entry)
	t.apply(key, entry)
}

func (t *baseTable) restore(record logRecord) {
	t.owner.uid = record.UID
	if record.Key == unknownEvictionsKey {
		t.hasUnknownEvictions = true
	} else {
		t.apply(record.Key, record.Entry)
	}
	t.hasUnknownEvictions = t.hasUnknownEvictions || t.owner.log.isIncomplete
}

func (t *baseTable) apply(key uint64, entry baseEntry) {
	for _, generation := range t.generations {
		delete(generation, key)
	}
	if entry.Flags == 0 {
		return
	}
	if len(t.generations[0]) >= entriesPerGeneration {
		t.evictOlderGeneration()
	}
	if t.generations[0] == nil {
		t.generations[0] = map[uint64]baseEntry{}
	}
	t.generations[0][key] = entry
}

func (t *baseTable) evictOlderGeneration() {
	recent, older, protected := t.generations[0], t.generations[1], t.generations[2]
	if len(older) > 0 && protected == nil {
		protected, t.evictedKeys = map[uint64]baseEntry{}, make([]uint64, evictedKeyBits/64)
	}
	for key, entry := range older {
		if entry.Flags&entryProtected != 0 && len(protected) < entriesPerGeneration {
			protected[key] = entry
			continue
		}
		for _, bit := range getFilterBits(key) {
			t.evictedKeys[bit/64] |= 1 << (bit % 64)
		}
	}
	t.generations = [3]map[uint64]baseEntry{nil, recent, protected}
}

func getFilterBits(key uint64) [2]uint64 {
	return [2]uint64{key % evictedKeyBits, key >> 32 % evictedKeyBits}
}

func (t *baseTable) mayHaveEvicted(key uint64) bool {
	for _, bit := range getFilterBits(key) {
		if t.evictedKeys == nil || t.evictedKeys[bit/64]&(1<<(bit%64)) == 0 {
			return t.hasUnknownEvictions
		}
	}
	return true
}

func (t *baseTable) countEntries() int {
	return len(t.generations[0]) + len(t.generations[1]) + len(t.generations[2])
}
