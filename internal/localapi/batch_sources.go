package localapi

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

// sourceDirectory is a local directory of a batch.
type sourceDirectory struct {
	// destinationPath is its path in the tree.
	destinationPath string
	key, parentKey  uint64 // parentKey is zero for the top
	permissions     *localapipb.Permissions
	hasFiles        bool
	// localRecord is the one that is stored with the directory, and peerRecord that of this peer. Either may be nil.
	localRecord, peerRecord *localapipb.FetchRecord
}

// batchSources has the directories of a batch by entry index.
type batchSources map[int]*sourceDirectory

func (s *Server) loadBatchSources(uid uint32, request *localapipb.OpenBatchRequest) batchSources {
	sources, names, parents := batchSources{}, []string{string(request.Path)}, []*sourceDirectory{}
	for index, entry := range request.Entries {
		depth := int(entry.Depth)
		if depth > len(parents) {
			continue // Compare refuses it.
		}
		if parents = parents[:depth]; depth > 0 {
			names = append(names[:depth], string(entry.Name))
		}
		if version.GetKind(entry.Mode) == version.KindDirectory {
			sources[index] = &sourceDirectory{destinationPath: path.Join(names...), key: entry.SourceKey, permissions: entry.GetPermissions()}
			if depth > 0 {
				sources[index].parentKey = parents[depth-1].key
			}
			if parents = append(parents, sources[index]); !entry.FetchRecord.IsOfOtherCluster(s.ClusterID) {
				sources[index].localRecord = entry.FetchRecord
			}
		} else if depth > 0 {
			parents[depth-1].hasFiles = true
		}
	}
	records := s.sourceRecords.load(uid, sliceutil.Map(slices.Collect(maps.Values(sources)), func(source *sourceDirectory) uint64 { return source.key }))
	for _, source := range sources {
		source.peerRecord = records[source.key]
	}
	return sources
}

// newOrigin returns the part of a bulk.Origin that is equal for all files of the directory.
func (d *sourceDirectory) newOrigin() (origin bulk.Origin) {
	for _, record := range [...]*localapipb.FetchRecord{d.peerRecord, d.localRecord} {
		if record != nil {
			origin.OwnCommits, origin.ExactCommits = append(origin.OwnCommits, record.OwnCommits...), append(origin.ExactCommits, record.ListExactCommits()...)
			origin.EarlierExports, origin.HasOutdatedAttributes, origin.Fetched = record.EarlierExports, record.HasOutdatedAttributes, decodeFetchedAttributes(record)
		}
	}
	slices.Sort(origin.OwnCommits)
	if origin.OwnCommits = slices.Compact(origin.OwnCommits); d.localRecord.GetExportUnixNano() != 0 {
		origin.ExportTime = time.Unix(0, d.localRecord.ExportUnixNano)
	}
	return origin
}

// newOriginFinder returns a bulk.Policy.FindOrigin.
func (sources batchSources) newOriginFinder() func(int, id.Identity, string) bulk.Origin {
	origins := map[int]bulk.Origin{}
	for index, source := range sources {
		origins[index] = source.newOrigin()
	}
	return func(directoryIndex int, directory id.Identity, name string) bulk.Origin {
		return sources[directoryIndex].findOrigin(origins[directoryIndex], directory, name)
	}
}

// findOrigin completes origin, the result of newOrigin, for the file name in directory.
func (d *sourceDirectory) findOrigin(origin bulk.Origin, directory id.Identity, name string) bulk.Origin {
	record := cmp.Or(d.localRecord, d.peerRecord)
	if record == nil {
		return origin
	}
	origin.IsDeleted = record.HasDeletedName(name)
	key := localapipb.NewFetchBase(directory, d.destinationPath, 0).WithName(name)
	if base := record.FindBase(key); base != nil {
		origin.IsFetched, origin.IsReplaced, origin.HasName = !base.IsSaved, base.Directory != key.Directory, base.NameHash != 0
		if origin.Fetched.Mode, origin.Fetched.LacksXattrs = base.LocalMode, base.LacksXattrs; origin.HasName {
			origin.Fetched.Modes = nil
		}
		if !base.LacksXattrs { // Only a copy that get has made differs in these ways.
			origin.Fetched.Modes, origin.Fetched.Groups, origin.Fetched.ACLHashes = nil, nil, nil
		}
		if !origin.IsReplaced {
			origin.FetchIndex, origin.InodeNumber, origin.AttributeIndex = id.CommitIndex(base.CommitIndex), base.File, id.CommitIndex(base.AttributeIndex)
		}
	}
	return origin
}

func decodeFetchedAttributes(record *localapipb.FetchRecord) bulk.FetchedAttributes {
	decode := func(fetched *localapipb.FetchedAttribute) bulk.FetchedValue {
		return bulk.FetchedValue{Tree: fetched.GetTreeValue(), Local: fetched.GetLocalValue()}
	}
	return bulk.FetchedAttributes{
		Modes: sliceutil.Map(record.FetchedModes, decode), Groups: sliceutil.Map(record.FetchedGroups, decode), ACLHashes: record.FetchedAcls,
		UIDs: sliceutil.Map(record.Users, (*localapipb.FetchingUser).GetUid), GIDs: sliceutil.Map(record.Users, (*localapipb.FetchingUser).GetGid),
	}
}

// findPermissionBase returns what the directory had at its last transfer with destination, or nil.
func (d *sourceDirectory) findPermissionBase(destination id.Identity) *localapipb.Permissions {
	exported, imported := d.localRecord.FindDirectory(destination.InodeNumber()), d.peerRecord.FindDirectory(destination.InodeNumber())
	if exported.GetUnixNano() > imported.GetUnixNano() {
		return exported.Local
	}
	return imported.GetLocal()
}

// planPermissionMerges lets the existing directories of an import follow the changes of their sources.
func (sources batchSources) planPermissionMerges(batch *bulk.Batch, overwrites bool) {
	for index, source := range sources {
		entry := &batch.Entries[index]
		entry.MergePermissions = func(current *version.Root) (*version.Root, error) {
			merged := &localapipb.Permissions{Mode: current.Mode, Uid: current.UID, Gid: current.GID}
			base := source.findPermissionBase(current.Identity)
			// The top of an import may be a temporary directory, which says nothing about its destination.
			if base == nil && overwrites && entry.Depth > 0 && batch.Credentials.IsOwnerOrRoot(current) {
				base = localapipb.InferPermissionBase(source.permissions, merged)
				isFetcher := func(user *localapipb.FetchingUser) bool { return user.Uid == source.permissions.Uid }
				if source.permissions.Uid == batch.Credentials.UID || !batch.Credentials.IsRoot() || slices.ContainsFunc(source.localRecord.GetUsers(), isFetcher) {
					base.Uid, base.Gid = source.permissions.Uid, source.permissions.Gid // Every directory that they create has these.
				}
			}
			if base == nil {
				return current, nil
			}
			var needsSourceACLs bool
			if batch.Namespace.ACLs.IsKnownEnabled() {
				destination := &localapipb.TransferEntry{Mode: current.Mode, Uid: current.UID}
				addACLs(destination, current)
				var err error
				if needsSourceACLs, err = localapipb.NeedsSourceACLs(base, source.permissions, destination.GetPermissions(), overwrites); err != nil {
					return nil, err
				}
			}
			result := *current
			merged = localapipb.MergePermissions(base, source.permissions, merged)
			if result.Mode, result.UID, result.GID = merged.Mode, merged.Uid, merged.Gid; needsSourceACLs {
				result.Mode = result.Mode&^0o777 | entry.Template.Mode&0o777
				acl.Copy(&result, entry.Template)
			}
			return &result, nil
		}
	}
}

// recordBatch adds the commit of batch, whose result is message, to the peer's records of its sources.
func (s *Server) recordBatch(batch *stagedBatch, result bulk.Result, message *localapipb.BatchResult) error {
	edits := map[uint64]func(*localapipb.FetchRecord){}
	for index, source := range batch.sources {
		destination, isComplete := result.CompleteDirectories[index]
		hasNewPermissions := isComplete && batch.SkipsRefusals && !proto.Equal(source.findPermissionBase(destination), source.permissions)
		hasSaves := source.hasFiles && (message.CommitIndex != 0 || message.Bases[uint32(index)] != nil)
		link := &localapipb.SourceLink{ParentKey: source.parentKey, Directory: destination.InodeNumber()}
		hasNewLink := isComplete && source.parentKey != 0 && !source.peerRecord.HasLink(link)
		if source.key == 0 || !hasSaves && !hasNewPermissions && !hasNewLink {
			continue
		}
		edits[source.key] = func(record *localapipb.FetchRecord) {
			if hasSaves {
				record.AddBatch(message, uint32(index), batch.outdatedDirectories[index])
			}
			if hasNewLink {
				record.AddLink(link)
			}
			if hasNewPermissions {
				record.SetDirectory(&localapipb.DirectoryBase{Directory: destination.InodeNumber(), Local: source.permissions, UnixNano: time.Now().UnixNano()})
			}
		}
	}
	return s.sourceRecords.update(batch.Credentials.UID, edits)
}
