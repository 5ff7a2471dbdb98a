package version

import (
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// ErrLost is wrapped by the error for a block whose absence the holders of its bucket confirm. The error for a block
// whose holders do not answer has the same kind, and does not wrap it.
var ErrLost = errors.New("a block of the version is on no reachable peer")

// NewPlaceholder returns a Root with IsLost set, for a version whose root block is lost. Its content refers to a block
// that cannot exist, so that no reader takes it for empty. Root owns it, and nobody else may read it. Anyone may open a file
// for writing, because the permissions of its directory decide who may replace it.
func NewPlaceholder(identity id.Identity, isDirectory bool, parentDirectory id.Identity) *Root {
	var absent id.Hash
	copy(absent[:], identity[:])
	epoch := time.Unix(0, 0)
	root := &Root{
		IsLost: true, Identity: identity, ParentDirectory: parentDirectory, AccessTime: epoch, ModifyTime: epoch, ChangeTime: epoch,
		Kind: KindFile, Mode: 0o222, LinkCount: 1,
		Content: Content{Size: 1, file: &fileTree{blockShift: defaultBlockShift, top: &fileNode{children: []fileReference{{absent, 1}}}}},
	}
	if isDirectory {
		root.Kind, root.Mode, root.LinkCount = KindDirectory, 0, 2
		top := &directoryNode{level: 1, entryCount: 1, children: []directoryReference{{entryCount: 1, hash: absent}}}
		root.Content = Content{Size: 1, directory: top}
	}
	return root
}
