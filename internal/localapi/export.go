package localapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

// maxExtentCount bounds the description of a sparse file. The last extent then includes the remaining holes.
const maxExtentCount = 4096

func init() { addMethod(localapipb.OpenExportMethod, (*Server).handleOpenExport) }

func (s *Server) handleOpenExport(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	request, index, err := s.decodeStreamRequest(ctx, caller, message, true)
	if err != nil {
		return nil, err
	}
	location, err := s.Namespace.ResolvePast(ctx, s.Namespace.Tree.At(index), request.Credentials, request.Path, true, namespace.AccessRead|namespace.AccessExecute)
	if err != nil {
		return nil, err
	}
	if err := request.Credentials.CheckDirectory(location.Node, namespace.AccessRead|namespace.AccessExecute); err != nil {
		return nil, fmt.Errorf("%q: %w", request.Path, err)
	}
	return s.openStream(caller, request, 0, index, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		unpin, err := s.Namespace.PinPastIndex(index)
		if err != nil {
			return err
		}
		// The client reads content after the last event, so the pin lasts until the handle is released.
		context.AfterFunc(ctx, unpin)
		encoder := exportEncoder{Request: request, index: index, clusterID: s.ClusterID, versions: s.Namespace.Tree.Versions, linkPaths: map[id.Identity][]byte{},
			usesACLs: s.Namespace.ACLs.IsKnownEnabled()}
		return s.getHistory().Walk(ctx, request, index, location, history.Visitor{Enter: func(pair *history.Pair) error {
			if strings.HasPrefix(pair.Name, bulk.StagingPrefix) {
				return fs.SkipDir
			}
			event, err := encoder.encodePair(ctx, pair)
			if err != nil {
				return err
			}
			return sendEvent(event)
		}})
	})
}

type exportEncoder struct {
	history.Request
	index     id.CommitIndex
	clusterID uint64
	usesACLs  bool
	versions  *version.Store
	linkPaths map[id.Identity][]byte // the first path of each file with several names
}

func (e *exportEncoder) encodePair(ctx context.Context, pair *history.Pair) (event *localapipb.StreamEvent, err error) {
	root, versionID := pair.To.Root, pair.To.Pointer.Version
	event = &localapipb.StreamEvent{Path: []byte(pair.Path)}
	if pair.IsUnreadable || (root.Kind == version.KindFile && !pair.CanReadTo(e.Credentials)) {
		event.IsUnreadable = true
		return event, nil
	}
	event.Entry = encodeTransferEntry(e.Credentials, pair.Depth, pair.Name, root, e.usesACLs)
	if event.Entry.HasLinks {
		if event.Entry.LinkPath = e.linkPaths[root.Identity]; event.Entry.LinkPath != nil {
			return event, nil
		}
		e.linkPaths[root.Identity] = event.Path
	}
	switch data, isInline := root.Content.GetInline(); {
	case root.Kind == version.KindDirectory:
		event.Base = localapipb.NewFetchBase(root.Identity, e.Path+"/"+pair.Path, e.index)
		event.Base.ClusterId = e.clusterID
	case root.Kind != version.KindFile:
	case isInline:
		event.Data = data
	default:
		event.Version = versionID[:]
		ctx, cancel := context.WithTimeout(ctx, e.StepTimeout)
		defer cancel()
		event.Extents, err = findExtents(ctx, e.versions, root.Content)
	}
	return event, err
}

// findExtents returns the ranges of content that may have data. It returns at least one, which may be empty.
func findExtents(ctx context.Context, versions *version.Store, content version.Content) (extents []*localapipb.Extent, err error) {
	if content.Size-content.GetAllocatedBytes() < version.BlockSize {
		return []*localapipb.Extent{{End: content.Size}}, nil
	}
	for end := int64(0); end < content.Size; {
		offset, err := versions.Seek(ctx, content, end, false)
		if errors.Is(err, errkind.NotFound) {
			break
		}
		if end = content.Size; err == nil && len(extents) < maxExtentCount-1 {
			end, err = versions.Seek(ctx, content, offset, true)
		}
		if err != nil {
			return nil, err
		}
		extents = append(extents, &localapipb.Extent{Offset: offset, End: end})
	}
	if len(extents) == 0 {
		extents = []*localapipb.Extent{{}}
	}
	return extents, nil
}
