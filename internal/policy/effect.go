package policy

import (
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Entry is a name in a directory. The zero value is none.
type Entry struct {
	Directory id.Identity
	Name      string
}

// Effect is what a mutation is about to do to one file or directory.
type Effect struct {
	UID  uint32
	User string
	// Before does not exist if the node is new. After is nil if it is deleted; its link count and directories are not final.
	Before tree.Node
	After  *version.Root
	// From is the entry that the node loses, and To the one that it gains.
	From, To Entry
	// Directory has a name of the node, if the caller knows one. It stands in for those that Before does not record.
	Directory id.Identity
	// IsRestore states that After repeats a retained version.
	IsRestore bool
}

func (e *Effect) getRoot() *version.Root {
	if e.After != nil {
		return e.After
	}
	return e.Before.Root
}

func (e *Effect) isDirectory() bool { return e.getRoot().Kind == version.KindDirectory }

func (e *Effect) losesName() bool { return e.From != Entry{} }
func (e *Effect) gainsName() bool { return e.To != Entry{} }

func (e *Effect) movesDirectory() bool { return e.isDirectory() && e.losesName() && e.gainsName() }

// hasOtherNames reports whether the node has a name afterwards that is not To.
func (e *Effect) hasOtherNames() bool {
	return e.Before.Exists() && e.After != nil && (!e.losesName() || !e.isDirectory() && e.Before.Root.LinkCount > 1)
}

// hasUnrecordedNames reports whether Before has a name in a directory that it does not record.
func (e *Effect) hasUnrecordedNames() bool {
	return e.Before.Exists() && !location.IsComplete(e.Before.Root)
}

// getDirectories returns the directories that are known to have a name of the node, before and after the effect.
func (e *Effect) getDirectories() (before, after []id.Identity) {
	if e.Before.Exists() {
		before = appendMissing(location.GetDirectories(e.Before.Root), e.From.Directory)
	}
	if e.hasUnrecordedNames() && !e.losesName() && !e.gainsName() {
		before = appendMissing(before, e.Directory)
	}
	switch {
	case !e.hasOtherNames():
	case !e.losesName() || e.hasUnrecordedNames():
		after = slices.Clip(before)
	default:
		remaining := *e.Before.Root
		location.RemoveName(&remaining, e.From.Directory)
		after = location.GetDirectories(&remaining)
	}
	return before, appendMissing(after, e.To.Directory)
}

// appendMissing appends added, unless that is zero or in identities.
func appendMissing(identities []id.Identity, added id.Identity) []id.Identity {
	if added.IsZero() || slices.Contains(identities, added) {
		return identities
	}
	return append(identities, added)
}
