package namespace

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/tree"
)

// Base names the content that an update replaces. Versions that differ only in attributes share a Base, so a
// chmod or a rename elsewhere does not make a save stale. The zero Base names whatever is current.
type Base struct {
	Identity        id.Identity
	ContentSequence uint64
}

// GetBase returns the Base of an existing node.
func GetBase(node tree.Node) Base { return Base{node.Identity, node.Root.ContentSequence} }

// Check fails with errkind.Stale unless current has the content that b names.
func (b Base) Check(current tree.Node) error {
	if b == (Base{}) || (current.Exists() && b == GetBase(current)) {
		return nil
	}
	return NewStaleError(current)
}

// NewStaleError returns the refusal of an update that has lost to current.
func NewStaleError(current tree.Node) error {
	if !current.Exists() {
		return errkind.Stale.Errorf("stale update refused: the file was deleted or replaced after it was read")
	}
	return errkind.Stale.Errorf("stale update refused: %q on %q saved version %s after the file was read",
		current.Root.Author, current.Root.Host, current.Pointer.Version)
}

func (b Base) encode() *namespacepb.Base {
	if b == (Base{}) {
		return nil
	}
	return &namespacepb.Base{Identity: b.Identity[:], ContentSequence: b.ContentSequence}
}

func decodeBase(encoded *namespacepb.Base) (base Base) {
	copy(base.Identity[:], encoded.GetIdentity())
	base.ContentSequence = encoded.GetContentSequence()
	return base
}
