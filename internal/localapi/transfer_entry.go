package localapi

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func encodeTransferEntry(credentials *namespace.Credentials, depth int, name string, root *version.Root) *localapipb.TransferEntry {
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
	return entry
}

// decodeTransferEntry leaves validation to bulk.Batch.Compare.
func decodeTransferEntry(entry *localapipb.TransferEntry) bulk.Entry {
	root := &version.Root{
		Kind: version.GetKind(entry.Mode), Mode: entry.Mode & 0o7777, UID: entry.Uid, GID: entry.Gid, Device: entry.Device,
		ModifyTime: time.Unix(entry.ModifySeconds, int64(entry.ModifyNanoseconds)), AccessTime: time.Unix(entry.AccessSeconds, int64(entry.AccessNanoseconds)),
	}
	if root.Kind == version.KindSymlink && len(entry.SymlinkTarget) <= version.MaxInlineSize {
		root.Content = version.NewInlineContent(entry.SymlinkTarget)
	}
	for _, xattr := range entry.Xattrs {
		root.Xattrs = append(root.Xattrs, version.Xattr{Name: string(xattr.Name), Value: xattr.Value})
	}
	return bulk.Entry{Depth: int(entry.Depth), Name: string(entry.Name), Template: root, Size: entry.Size, LinkPath: string(entry.LinkPath),
		IsIncomplete: entry.IsIncomplete, ACLDeniedMode: entry.AclDeniedMode}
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
