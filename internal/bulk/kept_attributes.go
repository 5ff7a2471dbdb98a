package bulk

import (
	"slices"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// keptAttributes are the attributes that a local file does not bring to the file that it replaces: those that its author
// has not changed, and those that any new local file gets.
type keptAttributes struct{ mode, owner, group, xattrs bool }

// findKeptAttributes compares local with seen, the version from which it derives. fetchedMode may be nil.
func findKeptAttributes(credentials *namespace.Credentials, local, seen *version.Root, fetchedMode *uint32) keptAttributes {
	if local.Kind != seen.Kind {
		return keptAttributes{}
	}
	visibleNames := namespace.ListXattrs(credentials, seen)
	seenXattrs := version.Root{Xattrs: selectXattrs(seen, func(name string) bool { return slices.Contains(visibleNames, name) })}
	return keptAttributes{
		mode:   local.Mode == seen.Mode || !credentials.IsRoot() && local.Mode == seen.Mode&^setIDBits || fetchedMode != nil && local.Mode == *fetchedMode,
		owner:  local.UID == seen.UID || local.UID == credentials.UID,
		group:  local.GID == seen.GID || local.GID == credentials.GID || !credentials.IsRoot() && !slices.Contains(credentials.Groups, seen.GID) && seen.GID != credentials.GID,
		xattrs: len(local.Xattrs) == 0 || seenXattrs.HasSameAttributes(&version.Root{Xattrs: sortXattrs(slices.Clone(local.Xattrs))}),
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
	if k.xattrs {
		merged.Xattrs = current.Xattrs
	}
	return &merged
}

// revokeSetID returns merged without the set-ID bits that local lacks, as a write removes them.
func revokeSetID(merged, local *version.Root) *version.Root {
	revoked := *merged
	revoked.Mode &^= setIDBits &^ local.Mode
	return &revoked
}
