package localapi

import (
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const listPageSize = 1024

func init() {
	addMethod(localapipb.StatMethod, (*Server).handleStat)
	addMethod(localapipb.ListMethod, (*Server).handleList)
	addMethod(localapipb.OpenMethod, (*Server).handleOpen)
	addMethod(localapipb.ReadMethod, (*Server).handleRead)
}

func (s *Server) handleStat(ctx context.Context, caller *rpc.Caller, target *localapipb.Target) (*localapipb.FileInfo, error) {
	s.recordActivity(activity.Lookup, target.GetPath(), 0)
	location, err := s.resolveTarget(ctx, caller, target, 0)
	if err != nil {
		return nil, err
	}
	credentials := s.getCredentials(ctx, caller)
	info := encodeFileInfo(credentials, location.Name, location.Node)
	if location.Past != nil {
		err = s.hidePastActivity(ctx, credentials, []*localapipb.FileInfo{info}, []*namespace.PastEntry{location.Past})
	}
	return info, err
}

func (s *Server) handleList(ctx context.Context, caller *rpc.Caller, request *localapipb.ListRequest) (*localapipb.ListResponse, error) {
	s.recordActivity(activity.Lookup, request.Target.GetPath(), 0)
	snapshot, location, err := s.pinTarget(ctx, caller, request.Target, namespace.AccessRead|namespace.AccessExecute)
	if err != nil {
		return nil, err
	}
	target, err := expandControlPath(request.Target)
	if err != nil {
		return nil, err
	}
	// The entries carry attributes, which need search permission.
	credentials := s.getCredentials(ctx, caller)
	if err := credentials.CheckDirectory(location.Node, namespace.AccessRead|namespace.AccessExecute); err != nil {
		return nil, err
	}
	children, err := snapshot.List(ctx, location.Node, string(request.After), listPageSize)
	if err != nil {
		return nil, tree.ClassifyBlockError(err)
	}
	response := &localapipb.ListResponse{Entries: make([]*localapipb.FileInfo, len(children))}
	var pastInfos []*localapipb.FileInfo
	var pastEntries []*namespace.PastEntry
	for index, child := range children {
		response.Entries[index] = encodeFileInfo(credentials, child.Name, child.Node)
		if len(target.GetWhen()) > 0 {
			pastInfos = append(pastInfos, response.Entries[index])
			pastEntries = append(pastEntries, namespace.NewPastEntry(location.Past, child.Name, child.Node))
		}
	}
	if err := s.hidePastActivity(ctx, credentials, pastInfos, pastEntries); err != nil {
		return nil, err
	}
	if len(children) == listPageSize {
		next := &localapipb.Target{Path: target.GetPath(), When: fmt.Appendf(nil, "@%d", snapshot.GetIndex())}
		response.Next = &localapipb.ListRequest{Target: next, After: []byte(children[len(children)-1].Name)}
	}
	return response, nil
}

// pinnedFile keeps an open version from garbage collection. Reads name the version rather than this handle, so
// that they continue after the peer restarts.
type pinnedFile struct {
	unpin     func()
	versionID id.Version
}

func (f pinnedFile) release() { f.unpin() }

func (s *Server) handleOpen(ctx context.Context, caller *rpc.Caller, request *localapipb.OpenRequest) (*localapipb.OpenResponse, error) {
	observedIndex := s.Namespace.Tree.Ring.GetObservedIndex()
	location, err := s.resolveTarget(ctx, caller, request.Target, namespace.AccessRead)
	resolvedIndex := uint64(s.Namespace.Tree.Ring.GetObservedIndex())
	if request.ReportsAbsence && errkind.Of(err) == errkind.NotFound {
		return &localapipb.OpenResponse{ObservedIndex: resolvedIndex, AbsenceMessage: []byte(err.Error())}, nil
	} else if err != nil {
		return nil, err
	}
	target, err := expandControlPath(request.Target)
	if err != nil {
		return nil, err
	}
	node, credentials := location.Node, s.getCredentials(ctx, caller)
	if err := checkRegularFile(credentials, node, namespace.AccessRead); err != nil {
		return nil, err
	}
	response := &localapipb.OpenResponse{Info: encodeFileInfo(credentials, location.Name, node), ObservedIndex: resolvedIndex}
	if location.Parent.Exists() {
		response.Base = s.newFileBase(location.Parent, string(target.GetPath()), location.Name, node)
		if len(target.GetWhen()) == 0 { // The version was current then too, and a later index loses less when bases merge.
			response.Base.CommitIndex = max(response.Base.CommitIndex, uint64(observedIndex))
		}
	}
	if request.NeedsExtents {
		if response.Extents, err = findExtents(ctx, s.Namespace.Tree.Versions, node.Root.Content); err != nil {
			return nil, tree.ClassifyBlockError(err)
		}
	}
	if size := node.Root.Content.Size; size > int64(min(request.MaxInlineSize, localapipb.MaxChunkSize)) {
		response.Handle, err = s.handles.add(caller, pinnedFile{s.Namespace.PinPastVersion(node.Pointer.Version), node.Pointer.Version})
	} else {
		s.recordActivity(activity.Read, request.Target.GetPath(), size)
		response.Data = make([]byte, size)
		_, err = s.Namespace.Tree.Versions.ReadAt(ctx, node.Root.Content, response.Data, 0)
	}
	s.recordActivity(activity.Open, request.Target.GetPath(), 0)
	return response, tree.ClassifyBlockError(err)
}

func (s *Server) handleRead(ctx context.Context, caller *rpc.Caller, request *localapipb.ReadRequest) (*localapipb.ReadResponse, error) {
	if request.Offset < 0 || request.Length > localapipb.MaxChunkSize {
		return nil, errkind.Invalid.Errorf("read of length %d at offset %d: expected an offset of at least 0 and a length of at most %d",
			request.Length, request.Offset, localapipb.MaxChunkSize)
	}
	if request.Length == 0 && request.Handle != 0 {
		_, err := getResource[pinnedFile](&s.handles, caller, request.Handle)
		return &localapipb.ReadResponse{IsHandleClosed: err != nil}, nil
	}
	credentials := s.getCredentials(ctx, caller)
	node, err := s.loadVersion(ctx, credentials, request.Version)
	if err == nil {
		err = checkRegularFile(credentials, node, namespace.AccessRead)
	}
	// As with a descriptor, a later chmod does not affect a file that is open.
	if opened, handleErr := getResource[pinnedFile](&s.handles, caller, request.Handle); err == nil && (handleErr != nil || opened.versionID != node.Pointer.Version) {
		err = s.checkVersionAccess(ctx, credentials, node)
	}
	if err != nil {
		return nil, tree.ClassifyBlockError(err)
	}
	s.recordActivity(activity.Read, nil, int64(request.Length))
	slices, err := s.Namespace.Tree.Versions.ReadSlices(ctx, node.Root.Content, request.Offset, int(request.Length))
	return &localapipb.ReadResponse{Slices: slices}, tree.ClassifyBlockError(err)
}

func checkRegularFile(credentials *namespace.Credentials, node tree.Node, access namespace.Access) error {
	if node.IsLost() && access != namespace.AccessWrite {
		return tree.NewLostError()
	}
	switch node.Root.Kind {
	case version.KindFile:
		return credentials.CheckAccess(node.Root, access)
	case version.KindDirectory:
		return errkind.IsDirectory
	}
	return errkind.Invalid.Errorf("not a regular file")
}
