package localapi

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func init() {
	addMethod(localapipb.OpenUploadMethod, (*Server).handleOpenUpload)
	addMethod(localapipb.WriteMethod, (*Server).handleWrite)
	addMethod(localapipb.PutMethod, (*Server).handlePut)
}

// contentUpload is the content of one new version, whose blocks stream to their holders as they arrive.
type contentUpload struct {
	upload storage.Upload
	// directory is where the content will be saved, if that is known before it is sent.
	directory id.Identity
	byteCount atomic.Int64

	// mu serializes the pipelined writes and the final put, and is held across network calls.
	mu     sync.Mutex
	editor *version.FileEditor
	// failure is permanent, so that a put never saves content with a missing part.
	failure error
}

func (s *Server) newContentUpload() *contentUpload {
	upload := s.Namespace.Tree.NewUpload()
	return &contentUpload{upload: upload, editor: s.Namespace.Tree.Versions.NewFileEditor(version.Content{}, upload)}
}

func (u *contentUpload) write(ctx context.Context, data []byte, offset int64) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.failure == nil {
		u.failure = tree.ClassifyBlockError(u.editor.WriteAt(ctx, data, offset))
	}
	return u.failure
}

func (u *contentUpload) release() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.failure = errkind.Canceled.Errorf("the upload is closed")
	u.editor.Close()
	u.upload.Close()
}

// handleOpenUpload refuses a large put before its content is sent, if the refusal is already certain.
func (s *Server) handleOpenUpload(ctx context.Context, caller *rpc.Caller, destination *localapipb.Destination) (*localapipb.OpenUploadResponse, error) {
	location, replaces, err := s.resolveDestination(ctx, caller, destination)
	if err == nil && location.Node.Pointer.Version != replaces {
		err = newStaleError(location.Node, replaces)
	}
	if err == nil {
		err = s.Namespace.Policy.CheckOpen(ctx, s.getCredentials(ctx, caller), policy.Entry{Directory: location.Parent.Identity, Name: location.Name}, location.Node)
	}
	if err != nil {
		return nil, err
	}
	upload := s.newContentUpload()
	upload.directory = location.Parent.Identity
	handle, err := s.handles.add(caller, upload)
	return &localapipb.OpenUploadResponse{Handle: handle}, err
}

func (s *Server) handleWrite(ctx context.Context, caller *rpc.Caller, request *localapipb.WriteRequest) (*localapipb.Empty, error) {
	upload, err := getResource[*contentUpload](&s.handles, caller, request.Handle)
	if err != nil {
		return nil, err
	}
	s.recordActivity(activity.Write, nil, int64(len(request.Data)))
	if err := s.Namespace.Policy.CheckWrite(ctx, s.getCredentials(ctx, caller), upload.directory, upload.byteCount.Add(int64(len(request.Data)))); err != nil {
		upload.mu.Lock()
		upload.failure = cmp.Or(upload.failure, err)
		upload.mu.Unlock()
	}
	return &localapipb.Empty{}, upload.write(ctx, request.Data, request.Offset)
}

func (s *Server) handlePut(ctx context.Context, caller *rpc.Caller, request *localapipb.PutRequest) (*localapipb.FileInfo, error) {
	location, replaces, err := s.resolveDestination(ctx, caller, request.Destination)
	if err != nil {
		return nil, err
	}
	var upload *contentUpload
	if request.Handle != 0 {
		upload, err = getResource[*contentUpload](&s.handles, caller, request.Handle)
	} else {
		upload = s.newContentUpload()
		defer upload.release()
		err = upload.write(ctx, request.Data, 0)
	}
	if err != nil {
		return nil, err
	}
	upload.mu.Lock()
	defer upload.mu.Unlock()
	if upload.failure != nil {
		return nil, upload.failure
	}
	content, err := upload.editor.Flush(ctx)
	if err != nil {
		return nil, tree.ClassifyBlockError(err)
	}

	var saved tree.Node
	credentials := s.getCredentials(ctx, caller)
	save := namespace.SaveRequest{Replaces: location.Node, RequireExactVersion: true, Content: content, Upload: upload.upload,
		Directory: location.Parent.Identity, Path: string(request.Destination.GetPath())}
	node := namespace.NewNode{Kind: version.KindFile, Umask: request.Destination.GetUmaskClearedMode() & 0o777, Content: content, Upload: upload.upload}
	node.Mode = decodeMode(request.Destination.GetMode()) | node.Umask
	switch {
	case location.Node.IsLost() && replaces == location.Node.Pointer.Version:
		saved, err = s.Namespace.ReplaceLost(ctx, credentials, getEntry(location), location.Node, node)
	case replaces.IsZero():
		saved, err = s.Namespace.Create(ctx, credentials, getEntry(location), node)
	case replaces == location.Node.Pointer.Version:
		saved, err = s.Namespace.Save(ctx, credentials, save)
	default:
		save.Replaces.Pointer.Version = replaces
		err = s.Namespace.RefuseSave(ctx, credentials, save, location.Node, newStaleError(location.Node, replaces))
	}
	if err != nil {
		return nil, err
	}
	s.recordActivity(activity.Change, request.Destination.GetPath(), int64(len(request.Data)))
	info := encodeFileInfo(credentials, location.Name, saved)
	info.Base = s.newFileBase(location.Parent, string(request.Destination.GetPath()), location.Name, saved)
	info.Base.IsSaved, info.ReplacedIndex = true, uint64(location.Node.Pointer.Index)
	return info, nil
}

// resolveDestination checks everything about a put except whether replaces is current.
func (s *Server) resolveDestination(ctx context.Context, caller *rpc.Caller, destination *localapipb.Destination) (location namespace.Location, replaces id.Version, err error) {
	if len(destination.GetReplaces()) > 0 {
		hash, err := id.HashFromBytes(destination.Replaces)
		if err != nil {
			return location, replaces, err
		}
		replaces = id.Version(hash)
	}
	// As with O_EXCL, a new file is never created through a symbolic link.
	location, err = s.resolveWritable(ctx, caller, destination.GetPath(), !replaces.IsZero())
	credentials := s.getCredentials(ctx, caller)
	switch {
	case err != nil:
	case !location.Node.Exists():
		err = credentials.CheckDirectory(location.Parent, namespace.AccessWrite)
	case replaces.IsZero() && !location.Node.IsDirectory():
		err = errkind.Exists
	default:
		err = checkRegularFile(credentials, location.Node, namespace.AccessWrite)
	}
	return location, replaces, err
}

func newStaleError(current tree.Node, replaces id.Version) error {
	if !current.Exists() {
		return errkind.Stale.Errorf("stale update refused: it replaces version %s, but the path no longer exists", replaces)
	}
	return errkind.Stale.Errorf("stale update refused: it replaces version %s, but the current version is %s, saved by %q on %q",
		replaces, current.Pointer.Version, current.Root.Author, current.Root.Host)
}
