package localapi

import (
	"bytes"
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

func init() {
	addMethod(localapipb.MkdirMethod, (*Server).handleMkdir)
	addMethod(localapipb.RenameMethod, (*Server).handleRename)
}

func (s *Server) handleMkdir(ctx context.Context, caller *rpc.Caller, request *localapipb.MkdirRequest) (*localapipb.Empty, error) {
	s.recordActivity(activity.Change, request.Path, 0)
	createDirectory := s.createDirectory
	if request.CreateParents {
		createDirectory = s.createDirectoryWithParents
	}
	return &localapipb.Empty{}, createDirectory(ctx, caller, request.Path, decodeMode(request.Mode))
}

func (s *Server) createDirectory(ctx context.Context, caller *rpc.Caller, path []byte, mode uint32) error {
	location, err := s.resolveWritable(ctx, caller, path, false)
	if err != nil {
		return err
	}
	if location.Node.Exists() {
		return errkind.Exists
	}
	_, err = s.Namespace.Create(ctx, s.getCredentials(ctx, caller), getEntry(location), namespace.NewNode{Kind: version.KindDirectory, Mode: mode})
	return err
}

func (s *Server) createDirectoryWithParents(ctx context.Context, caller *rpc.Caller, path []byte, mode uint32) error {
	path = bytes.TrimRight(path, "/")
	err := s.createDirectory(ctx, caller, path, mode)
	if separator := bytes.LastIndexByte(path, '/'); errors.Is(err, errkind.NotFound) && separator > 0 {
		const ownerWriteAndSearch = 0o300
		if err = s.createDirectoryWithParents(ctx, caller, path[:separator], mode|ownerWriteAndSearch); err != nil {
			return err
		}
		if err = s.createDirectory(ctx, caller, path, mode); errors.Is(err, errkind.Unavailable) || errors.Is(err, errkind.Overloaded) {
			return errkind.MarkPartial(err, "stopped after creating the parent directories")
		}
	}
	if errors.Is(err, errkind.Exists) {
		if location, resolveErr := s.resolveWritable(ctx, caller, path, true); resolveErr != nil || location.Node.IsDirectory() {
			return resolveErr
		}
	}
	return err
}

func (s *Server) handleRename(ctx context.Context, caller *rpc.Caller, request *localapipb.RenameRequest) (*localapipb.Empty, error) {
	s.recordActivity(activity.Change, request.NewPath, 0)
	source, err := requireExisting(s.resolveEntry(ctx, caller, request.OldPath))
	if err != nil {
		return nil, err
	}
	target, err := s.resolveEntry(ctx, caller, request.NewPath)
	if err != nil {
		return nil, err
	}
	if source.Node.Root.Kind == version.KindSymlink && target.Node.Exists() && target.Node.Root.Kind != version.KindSymlink {
		if followed, _ := s.resolveWritable(ctx, caller, request.OldPath, true); followed.Parent.Identity == target.Parent.Identity && followed.Name == target.Name {
			return nil, errkind.Invalid.Errorf("the symlink would replace its own target")
		}
	}
	mode := namespace.RenameReplace
	if request.NoReplace {
		mode = namespace.RenameNoReplace
	}
	_, err = s.Namespace.Rename(ctx, s.getCredentials(ctx, caller), getEntry(source), getEntry(target), mode)
	return &localapipb.Empty{}, err
}
