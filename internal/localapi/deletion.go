package localapi

import (
	"context"
	"path"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { addMethod(localapipb.OpenDeletionMethod, (*Server).handleOpenDeletion) }

func (s *Server) handleOpenDeletion(ctx context.Context, caller *rpc.Caller, request *localapipb.DeletionRequest) (*localapipb.Stream, error) {
	if err := checkWritablePath(request.Path); err != nil {
		return nil, err
	}
	deletion := &bulk.Deletion{Namespace: s.Namespace, Credentials: s.getCredentials(ctx, caller), Path: string(request.Path), IsDryRun: request.IsDryRun,
		StepTimeout: time.Duration(request.StepTimeoutNanoseconds)}
	var err error
	if len(request.BaseWhen) > 0 {
		if deletion.BaseIndex, err = s.ResolveWhen(ctx, string(request.BaseWhen)); err != nil {
			return nil, err
		}
	}
	if deletion.Snapshot, err = s.Namespace.Tree.Pin(ctx); err != nil {
		return nil, err
	}
	s.recordActivity(activity.Change, request.Path, 0)
	return s.openStream(caller, history.Request{Path: deletion.Path}, deletion.BaseIndex, deletion.Snapshot.GetIndex(),
		func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
			deletion.OnName = func(relativePath string, isDirectory bool, index id.CommitIndex, refusal error) error {
				result := bulk.Result{Index: index}
				if refusal != nil {
					result.Refusals = map[int]error{0: refusal}
				}
				if isDirectory {
					relativePath += "/"
				}
				return sendEvent(&localapipb.StreamEvent{Path: []byte(relativePath), Result: encodeBatchResult(result)})
			}
			return deletion.Run(ctx, s.decodeMissingNames(deletion.Credentials.UID, request))
		})
}

func (s *Server) decodeMissingNames(uid uint32, request *localapipb.DeletionRequest) []bulk.MissingNames {
	user := &sourceUser{Server: s, uid: uid}
	user.listKeys = sync.OnceValue(func() map[sourceLink]uint64 { return s.sourceRecords.listLinkedKeys(uid) })
	return sliceutil.Map(request.Directories, func(missing *localapipb.MissingNames) bulk.MissingNames {
		source := user.loadSource(missing.Source.GetSourceKey(), 0)
		source.destinationPath = path.Join(string(request.Path), string(missing.RelativePath))
		if record := missing.Source.GetFetchRecord(); !record.IsOfOtherCluster(s.ClusterID) {
			source.localRecord = record
		}
		return bulk.MissingNames{RelativePath: string(missing.RelativePath), Source: source,
			Names: sliceutil.Map(missing.Names, func(name []byte) string { return string(name) })}
	})
}

// sourceUser has the peer's records of one user's local directories.
type sourceUser struct {
	*Server
	uid      uint32
	listKeys func() map[sourceLink]uint64
}

func (u *sourceUser) loadSource(key uint64, exportIndex id.CommitIndex) *deletionSource {
	source := &deletionSource{user: u, exportIndex: exportIndex}
	source.key, source.peerRecord = key, u.sourceRecords.load(u.uid, []uint64{key})[key]
	source.getSharedOrigin = sync.OnceValue(source.newOrigin)
	return source
}

// deletionSource implements bulk.Source. A local directory that has been deleted has no destinationPath and no localRecord.
type deletionSource struct {
	sourceDirectory
	user            *sourceUser
	exportIndex     id.CommitIndex // of a deleted directory
	getSharedOrigin func() bulk.Origin
}

func (d *deletionSource) FindOrigin(directory id.Identity, name string) bulk.Origin {
	origin := d.findOrigin(d.getSharedOrigin(), directory, name)
	// A file that an interrupted export, or a get of other files, has never fetched is not missing from the source.
	if origin.IsFetched && !origin.HasName && d.localRecord.FindDirectory(directory.InodeNumber()) == nil {
		origin.FetchIndex = 0
	}
	if d.exportIndex > origin.FetchIndex {
		origin.IsFetched, origin.FetchIndex, origin.InodeNumber = true, d.exportIndex, 0
	}
	return origin
}

func (d *deletionSource) GetExportIndex(directory id.Identity) id.CommitIndex {
	return max(d.exportIndex, id.CommitIndex(d.localRecord.FindDirectory(directory.InodeNumber()).GetSubtreeIndex()))
}

func (d *deletionSource) FindSubdirectory(subdirectory id.Identity, exportIndex id.CommitIndex) (bulk.Source, bool) {
	key := d.user.listKeys()[sourceLink{d.key, subdirectory.InodeNumber()}]
	return d.user.loadSource(key, exportIndex), key != 0
}

func (d *deletionSource) AddOwnCommit(index id.CommitIndex) {
	if d.destinationPath == "" {
		return
	}
	// Without the record, an import that brings a deleted name back needs a base.
	_ = d.user.sourceRecords.update(d.user.uid, map[uint64]func(*localapipb.FetchRecord){d.key: func(record *localapipb.FetchRecord) {
		record.AddBatch(&localapipb.BatchResult{CommitIndex: uint64(index), ReplacesLink: true}, 0, false)
	}})
}
