// Package changefeed lists what commits have changed. The ring's feed has only identities and versions (pointer.Feed). Read adds
// paths, authors and messages, and applies the caller's permissions. ReadDelta gives the identities of a range of commits, for
// programs that compare trees. docs/history.md describes the behavior, and journal/change-feed.md the design.
package changefeed

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Kind says what a commit did to a path.
type Kind string

// The kinds of change.
const (
	Added      Kind = "added"
	Changed    Kind = "changed" // the content, also by a new file that has taken the name
	Attributes Kind = "attributes"
	Removed    Kind = "removed"
	Renamed    Kind = "renamed"
)

// Change is the effect of one commit on one path.
type Change struct {
	pointer.Commit
	Kind          Kind
	Path, OldPath string // absolute; OldPath only for Renamed
	Identity      id.Identity
	FileKind      version.Kind
	// Author and Message are empty if the caller may not know them.
	Author  tree.Author
	Message string
	// IsLastInCommit is set if the reader has no further change of this commit.
	IsLastInCommit bool
}

// getSortKey orders the changes of a commit by path, with a removal before what takes its path.
func (c *Change) getSortKey() string {
	if c.Kind == Removed {
		return c.Path
	}
	return c.Path + "\x00"
}

// GetCursor returns the position after c.
func (c *Change) GetCursor() Cursor {
	if c.IsLastInCommit {
		return Cursor{Index: c.Index}
	}
	return Cursor{Index: c.Index, sortKey: c.getSortKey()}
}

// Cursor is the position after the commit Index, or after one of its changes. It names that change by its path, because a
// count would depend on the caller's permissions, or disclose the changes that those hide.
type Cursor struct {
	Index   id.CommitIndex
	sortKey string
}

// getCompleteIndex returns the last commit that wholly precedes c.
func (c Cursor) getCompleteIndex() id.CommitIndex {
	if c.sortKey != "" {
		return c.Index - 1
	}
	return c.Index
}

func (c Cursor) precedes(change *Change) bool {
	return change.Index > c.Index || c.sortKey != "" && change.getSortKey() > c.sortKey
}

// String returns "@INDEX", followed within a commit by a colon and the encoded sort key.
func (c Cursor) String() string {
	if c.sortKey == "" {
		return fmt.Sprint("@", c.Index)
	}
	return fmt.Sprintf("@%d:%s", c.Index, base64.RawURLEncoding.EncodeToString([]byte(c.sortKey)))
}

// IsCursor reports whether text, which otherwise is a WHEN, is meant as a cursor.
func IsCursor(text string) bool { return strings.HasPrefix(text, "@") }

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	digits, encodedKey, hasKey := strings.Cut(strings.TrimSpace(strings.TrimPrefix(text, "@")), ":")
	index, indexErr := strconv.ParseUint(digits, 10, 63)
	key, keyErr := base64.RawURLEncoding.DecodeString(encodedKey)
	if cmp.Or(indexErr, keyErr) != nil || hasKey && (index == 0 || !strings.HasPrefix(string(key), "/")) {
		return Cursor{}, errkind.Invalid.Errorf("cursor %q: expected @ and a commit index, or the whole cursor of an earlier change", text)
	}
	return Cursor{Index: id.CommitIndex(index), sortKey: string(key)}, nil
}

// isWithin reports whether the absolute path is ancestor, or below it.
func isWithin(path, ancestor string) bool {
	rest, hasPrefix := strings.CutPrefix(path, ancestor)
	return hasPrefix && (rest == "" || rest[0] == '/' || ancestor == "/")
}
