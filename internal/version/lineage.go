package version

import (
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/id"
)

// The files that replace each other under one name have one lineage, which is the identity of the first. The others store it in
// an extended attribute that no user can see or set.
const lineageXattrName = "pumalo.lineage"

func searchLineage(xattrs []Xattr) (position int, isFound bool) {
	return slices.BinarySearchFunc(xattrs, lineageXattrName, func(xattr Xattr, name string) int { return strings.Compare(xattr.Name, name) })
}

// GetLineage returns the lineage of the file, and whether it has inherited that from a file that it replaced.
func (r *Root) GetLineage() (lineage id.Identity, isInherited bool) {
	if position, isFound := searchLineage(r.Xattrs); isFound && len(r.Xattrs[position].Value) == len(lineage) {
		return id.Identity(r.Xattrs[position].Value), true
	}
	return r.Identity, false
}

// InheritLineage gives the file that of replaced, unless its other extended attributes leave no space.
func (r *Root) InheritLineage(replaced *Root) {
	lineage, _ := replaced.GetLineage()
	others := r.listOtherXattrs()
	position, _ := searchLineage(others)
	r.Xattrs = slices.Concat(others[:position], []Xattr{{lineageXattrName, lineage[:]}}, others[position:])
	r.DropLineageIfOversized()
}

// DropLineageIfOversized makes space for the other extended attributes, if all exceed MaxXattrBytes.
func (r *Root) DropLineageIfOversized() {
	byteCount := 0
	for _, xattr := range r.Xattrs {
		byteCount += len(xattr.Name) + len(xattr.Value)
	}
	if byteCount > MaxXattrBytes {
		r.Xattrs = r.listOtherXattrs()
	}
}

// DropLineage makes the file the first of its lineage.
func (r *Root) DropLineage() { r.Xattrs = r.listOtherXattrs() }

// listOtherXattrs returns Xattrs without the lineage. The caller must not modify the result.
func (r *Root) listOtherXattrs() []Xattr {
	if position, isFound := searchLineage(r.Xattrs); isFound {
		return slices.Concat(r.Xattrs[:position], r.Xattrs[position+1:])
	}
	return r.Xattrs
}
