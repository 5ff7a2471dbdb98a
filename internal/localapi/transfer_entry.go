package localapi

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// encodeTransferEntry states the absence of an ACL too if usesACLs is set.
func encodeTransferEntry(credentials *namespace.Credentials, depth int, name string, root *version.Root, usesACLs bool) *localapipb.TransferEntry {
	entry := &localapipb.TransferEntry{
		Depth: uint32(depth), Name: []byte(name), Mode: root.Kind.GetTypeBits() | root.Mode, Uid: root.UID, Gid: root.GID, Device: root.Device,
		ModifySeconds: root.ModifyTime.Unix(), ModifyNanoseconds: uint32(root.ModifyTime.Nanosecond()),
		AccessSeconds: root.AccessTime.Unix(), AccessNanoseconds: uint32(root.AccessTime.Nanosecond()),
		HasLinks: root.Kind != version.KindDirectory && root.LinkCount > 1,
	}
	switch root.Kind {
	case version.KindFile:
		entry.Size = root.Content.Size
	case version.KindSymlink:
		entry.SymlinkTarget, _ = root.Content.GetInline()
	}
	for _, name := range namespace.ListXattrs(credentials, root) {
		if value, err := namespace.GetXattr(credentials, root, name); err == nil {
			entry.Xattrs = append(entry.Xattrs, &localapipb.Xattr{Name: []byte(name), Value: value})
		}
	}
	if addACLs(entry, root); usesACLs && len(entry.AccessAcl) == 0 && root.Kind != version.KindSymlink {
		entry.AccessAcl = acl.NewMinimal(root.Mode)
	}
	return entry
}

func addACLs(entry *localapipb.TransferEntry, root *version.Root) {
	for _, name := range acl.ListNames(root) {
		entry.SetACL(name, acl.Get(root, name))
	}
}

// admitACLs validates the ACLs of entries, or removes them if the cluster stores none.
func (s *Server) admitACLs(ctx context.Context, entries []*localapipb.TransferEntry) (keepsACLs bool, err error) {
	if slices.ContainsFunc(entries, (*localapipb.TransferEntry).HasACLs) {
		if keepsACLs, err = s.Namespace.ACLs.ReadEnabled(ctx); err != nil {
			return false, err
		}
	}
	for _, entry := range entries {
		kind := version.GetKind(entry.Mode)
		if !keepsACLs || !entry.HasACLs() || kind == version.KindSymlink {
			entry.AccessAcl, entry.DefaultAcl = nil, nil
		} else if kind != version.KindDirectory {
			entry.DefaultAcl = nil
		}
		for _, value := range [...]*[]byte{&entry.AccessAcl, &entry.DefaultAcl} {
			if *value, err = acl.Parse(*value); err != nil {
				return false, fmt.Errorf("%q: %w", entry.Name, err)
			}
		}
	}
	return keepsACLs, nil
}

// decodeTransferEntry follows admitACLs, and leaves other validation to bulk.Batch.Compare.
func decodeTransferEntry(entry *localapipb.TransferEntry) bulk.Entry {
	root := &version.Root{
		Kind: version.GetKind(entry.Mode), Mode: entry.Mode & 0o7777, UID: entry.Uid, GID: entry.Gid, Device: entry.Device,
		ModifyTime: time.Unix(entry.ModifySeconds, int64(entry.ModifyNanoseconds)), AccessTime: time.Unix(entry.AccessSeconds, int64(entry.AccessNanoseconds)),
	}
	if root.Kind == version.KindSymlink && len(entry.SymlinkTarget) <= version.MaxInlineSize {
		root.Content = version.NewInlineContent(entry.SymlinkTarget)
	}
	for _, xattr := range entry.Xattrs {
		if !acl.IsName(string(xattr.Name)) {
			root.Xattrs = append(root.Xattrs, version.Xattr{Name: string(xattr.Name), Value: xattr.Value})
		}
	}
	deniedMode := entry.AclDeniedMode
	if entry.HasACLs() {
		slices.SortFunc(root.Xattrs, func(first, second version.Xattr) int { return strings.Compare(first.Name, second.Name) })
		acl.Set(root, acl.AccessName, entry.AccessAcl)
		acl.Set(root, acl.DefaultName, entry.DefaultAcl)
		deniedMode &^= root.Mode
	}
	return bulk.Entry{Depth: int(entry.Depth), Name: string(entry.Name), Template: root, Size: entry.Size, LinkPath: string(entry.LinkPath),
		IsIncomplete: entry.IsIncomplete, ACLDeniedMode: deniedMode}
}

func encodeBatchResult(result bulk.Result) *localapipb.BatchResult {
	message := &localapipb.BatchResult{CommitIndex: uint64(result.Index), WrittenCount: result.WrittenCount, RemovedCount: result.RemovedCount, UnchangedCount: result.UnchangedCount}
	message.ReplacesLink = result.ReplacesLink
	for _, directory := range result.OpenDirectories {
		message.OpenDirectories = append(message.OpenDirectories, directory[:])
	}
	for _, index := range slices.Sorted(maps.Keys(result.Refusals)) {
		err := result.Refusals[index]
		message.Refusals = append(message.Refusals, &localapipb.Refusal{EntryIndex: uint32(index), ErrorKind: uint32(errkind.Of(err)), Message: []byte(err.Error())})
	}
	return message
}

// newFileBase returns the base of file, which filePath has led to as name in directory. One commit can save a name twice,
// so the base also has the inode.
func (s *Server) newFileBase(directory tree.Node, filePath, name string, file tree.Node) *localapipb.FetchBase {
	base := localapipb.NewFetchBase(directory.Identity, path.Dir(filePath), file.Pointer.Index).WithName(name)
	base.File, base.ClusterId = file.Identity.InodeNumber(), s.ClusterID
	return base
}
