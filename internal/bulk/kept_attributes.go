package bulk

import (
	"slices"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// keptAttributes are the attributes that a local file does not bring to the file that it replaces: those that its author
// has not changed, and those that any new local file gets.
type keptAttributes struct {
	mode, owner, group bool
	// seenXattrs, if not nil, has the extended attributes from which the local ones derive. Only the differences apply.
	seenXattrs *version.Root
}

// findKeptAttributes compares local with seen, the version from which it derives. fetchedMode may be nil.
func findKeptAttributes(credentials *namespace.Credentials, local, seen *version.Root, fetchedMode *uint32) keptAttributes {
	if local.Kind != seen.Kind {
		return keptAttributes{}
	}
	seenXattrs := seen
	if len(local.Xattrs) == 0 {
		seenXattrs = local
	}
	return keptAttributes{
		mode:       local.Mode == seen.Mode || !credentials.IsRoot() && local.Mode == seen.Mode&^setIDBits || fetchedMode != nil && local.Mode == *fetchedMode,
		owner:      local.UID == seen.UID || local.UID == credentials.UID,
		group:      local.GID == seen.GID || local.GID == credentials.GID || !credentials.IsRoot() && !slices.Contains(credentials.Groups, seen.GID) && seen.GID != credentials.GID,
		seenXattrs: seenXattrs,
	}
}

// mergeInto returns template with the kept attributes of current.
func (k keptAttributes) mergeInto(template, current *version.Root) *version.Root {
	if k == (keptAttributes{}) || current.IsLost {
		return template
	}
	merged := *template
	if k.mode {
		merged.Mode = current.Mode
	}
	if k.owner {
		merged.UID = current.UID
	}
	if k.group {
		merged.GID = current.GID
	}
	if k.seenXattrs != nil {
		isChanged := func(name string) bool {
			isNamed := func(other string) bool { return other == name }
			return !(&version.Root{Xattrs: selectXattrs(template, isNamed)}).HasSameAttributes(&version.Root{Xattrs: selectXattrs(k.seenXattrs, isNamed)})
		}
		merged.Xattrs = slices.Concat(selectXattrs(template, isChanged), selectXattrs(current, func(name string) bool { return !isChanged(name) }))
	}
	return &merged
}

// revokeSetID returns merged without the set-ID bits that local lacks, as a write removes them.
func revokeSetID(merged, local *version.Root) *version.Root {
	revoked := *merged
	revoked.Mode &^= setIDBits &^ local.Mode
	return &revoked
}
