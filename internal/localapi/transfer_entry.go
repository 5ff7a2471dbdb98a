package localapi

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/sliceutil"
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
	return bulk.Entry{Depth: int(entry.Depth), Name: string(entry.Name), Template: root, Size: entry.Size, LinkPath: string(entry.LinkPath), IsIncomplete: entry.IsIncomplete}
}

// listDirectoryPaths returns the destination of each directory of request, by entry index.
func listDirectoryPaths(request *localapipb.OpenBatchRequest) map[int]string {
	directoryPaths, names := map[int]string{}, []string{string(request.Path)}
	for index, entry := range request.Entries {
		if depth := int(entry.Depth); depth > 0 && depth <= len(names) { // Compare refuses any other depth
			names = append(names[:depth], string(entry.Name))
		}
		if version.GetKind(entry.Mode) == version.KindDirectory {
			directoryPaths[index] = path.Join(names...)
		}
	}
	return directoryPaths
}

// newOriginFinder returns the bulk.Policy.FindOrigin for the fetch records in request.
func newOriginFinder(request *localapipb.OpenBatchRequest, directoryPaths map[int]string) func(int, id.Identity, string) bulk.Origin {
	exactCommits, fetchedAttributes := map[int][]uint64{}, map[int]bulk.FetchedAttributes{}
	for index, entry := range request.Entries {
		if entry.FetchRecord != nil {
			exactCommits[index], fetchedAttributes[index] = entry.FetchRecord.ListExactCommits(), decodeFetchedAttributes(entry.FetchRecord)
		}
	}
	return func(directoryIndex int, directory id.Identity, name string) bulk.Origin {
		record := request.Entries[directoryIndex].FetchRecord
		if record == nil {
			return bulk.Origin{}
		}
		origin := bulk.Origin{OwnCommits: record.OwnCommits, EarlierExports: record.EarlierExports,
			ExactCommits: exactCommits[directoryIndex], HasOutdatedAttributes: record.HasOutdatedAttributes,
			IsDeleted: record.HasDeletedName(name), Fetched: fetchedAttributes[directoryIndex]}
		if record.ExportUnixNano != 0 {
			origin.ExportTime = time.Unix(0, record.ExportUnixNano)
		}
		key := localapipb.NewFetchBase(directory, directoryPaths[directoryIndex], 0).WithName(name)
		if base := record.FindBase(key); base != nil {
			origin.IsFetched, origin.IsReplaced, origin.HasName = !base.IsSaved, base.Directory != key.Directory, base.NameHash != 0
			if origin.Fetched.Mode, origin.Fetched.LacksXattrs = base.LocalMode, base.LacksXattrs; origin.HasName {
				origin.Fetched.Modes = nil
			}
			if !base.LacksXattrs { // Only a copy that get has made differs in these ways.
				origin.Fetched.Modes, origin.Fetched.Groups = nil, nil
			}
			if !origin.IsReplaced {
				origin.FetchIndex, origin.InodeNumber, origin.AttributeIndex = id.CommitIndex(base.CommitIndex), base.File, id.CommitIndex(base.AttributeIndex)
			}
		}
		return origin
	}
}

func decodeFetchedAttributes(record *localapipb.FetchRecord) bulk.FetchedAttributes {
	decode := func(fetched *localapipb.FetchedAttribute) bulk.FetchedValue {
		return bulk.FetchedValue{Tree: fetched.GetTreeValue(), Local: fetched.GetLocalValue()}
	}
	return bulk.FetchedAttributes{
		Modes: sliceutil.Map(record.FetchedModes, decode), Groups: sliceutil.Map(record.FetchedGroups, decode),
		UIDs: sliceutil.Map(record.Users, (*localapipb.FetchingUser).GetUid), GIDs: sliceutil.Map(record.Users, (*localapipb.FetchingUser).GetGid),
	}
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
func newFileBase(directory tree.Node, filePath, name string, file tree.Node) *localapipb.FetchBase {
	base := localapipb.NewFetchBase(directory.Identity, path.Dir(filePath), file.Pointer.Index).WithName(name)
	base.File = file.Identity.InodeNumber()
	return base
}
