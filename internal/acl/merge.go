package acl

import (
	"cmp"
	"maps"
	"slices"
)

// Merge returns the access ACL of destination with the entries that source has added, changed or removed since base.
func Merge(base, source, destination Permissions) ACL {
	baseEntries, sourceEntries, merged := base.getEntries(), source.getEntries(), destination.getEntries()
	for key := range baseEntries {
		if _, isKept := sourceEntries[key]; !isKept {
			delete(merged, key)
		}
	}
	for key, permissions := range sourceEntries {
		if earlier, isInBase := baseEntries[key]; !isInBase || earlier != permissions {
			merged[key] = permissions
		}
	}
	const requiredEntryCount = 3
	mask := entry{tag: tagMask, id: undefinedID}
	if _, hasMask := merged[mask]; !hasMask && len(merged) > requiredEntryCount { // One side has removed its ACL.
		merged[mask] = (source.Mode | destination.Mode) >> 3 & allPermissions
	}
	result := newHeader()
	for _, key := range slices.SortedFunc(maps.Keys(merged), func(a, b entry) int { return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.id, b.id)) }) {
		result = result.appendEntry(entry{key.tag, merged[key], key.id})
	}
	return result
}

// getEntries maps each entry, without its permissions, to those.
func (p Permissions) getEntries() map[entry]uint32 {
	complete := p.ACL.WithMode(p.Mode)
	if len(complete) == 0 {
		complete = NewMinimal(p.Mode)
	}
	entries := map[entry]uint32{}
	for next := range complete.listEntries() {
		entries[entry{tag: next.tag, id: next.id}] = next.permissions
	}
	return entries
}
