package mount

import (
	"cmp"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// replacementMode is private, because the mode of the lost file is unknown.
const replacementMode = 0o600

// readOpenedNode is readCurrentNode for an open. A file whose root block is lost cannot be opened. An open that truncates it
// replaces it by an empty file, and the kernel then opens that.
func (r *request) readOpenedNode(intent openfile.Intent) (tree.Node, error) {
	node, err := r.readCurrentNode()
	if err != nil || !node.IsLost() {
		return node, err
	}
	found := r.fs.inodes.GetEntry(r.Inode)
	if !intent.Truncates || found.Parent == nil {
		return tree.Node{}, tree.NewLostError()
	}
	entry := namespace.Entry{Directory: found.Parent.Identity, Name: found.Name}
	_, err = r.fs.Namespace.ReplaceLost(r, r.GetCredentials(), entry, node, namespace.NewNode{Kind: version.KindFile, Mode: replacementMode})
	return tree.Node{}, cmp.Or(err, openfile.ErrRepeatOpen)
}
