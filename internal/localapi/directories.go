package localapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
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

func (s *Server) handleRename(ctx context.Context, caller *rpc.Caller, request *localapipb.RenameRequest) (*localapipb.LastRead, error) {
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
	credentials, mode, replaced := s.getCredentials(ctx, caller), namespace.RenameReplace, getEntry(target)
	if request.NoReplace {
		mode = namespace.RenameNoReplace
	} else if request.LastRead != nil {
		if replaced.Base, err = s.findReplacedBase(ctx, credentials, request.LastRead, target.Node); err != nil {
			return nil, err
		}
	}
	outcome, err := s.Namespace.Rename(ctx, credentials, getEntry(source), replaced, mode)
	if err != nil || !outcome.Node.Exists() || source.Node.Identity == target.Node.Identity { // Nothing has moved.
		return cmp.Or(request.LastRead, &localapipb.LastRead{}), err
	}
	return &localapipb.LastRead{Identity: outcome.Node.Identity[:], Sequence: outcome.Node.Root.Sequence}, nil
}

// findReplacedBase returns the content that a rename may replace after lastRead: that of current if the client has read it,
// or if its user has made every save since through this peer, and otherwise none.
func (s *Server) findReplacedBase(ctx context.Context, credentials *namespace.Credentials, lastRead *localapipb.LastRead, current tree.Node,
) (namespace.Base, error) {
	noContent := namespace.Base{ContentSequence: 1} // No file has the zero identity.
	switch {
	case !current.Exists():
		return noContent, nil
	case current.IsLost() || current.Root.Kind != version.KindFile: // A read follows a symlink, and a rename does not.
		return namespace.Base{}, nil
	}
	own, wasMovedByOther := s.Namespace.GetAuthor(credentials), false
	for root := current.Root; ; {
		isReadFile, isOwn := bytes.Equal(lastRead.Identity, root.Identity[:]), own == tree.Author{User: root.Author, Host: root.Host}
		previousVersion := root.Parent
		if !root.Replaced.IsZero() && !isReadFile {
			previousVersion = root.Replaced
		}
		switch {
		case isReadFile && root.ContentSequence <= lastRead.Sequence:
			return namespace.GetBase(current), nil
		case !isOwn && (root.ContentSequence == root.Sequence || !root.Replaced.IsZero()), previousVersion.IsZero() && wasMovedByOther:
			return noContent, nil
		case previousVersion.IsZero(): // The user created the file.
			return namespace.GetBase(current), nil
		}
		previous, err := s.Namespace.Tree.Versions.LoadRoot(ctx, previousVersion)
		if err != nil {
			return noContent, ctx.Err()
		}
		// A version that changes neither content nor attributes is a rename.
		wasMovedByOther = wasMovedByOther || !isOwn && root.HasSameAttributes(previous) && root.ModifyTime.Equal(previous.ModifyTime) && root.LinkCount == previous.LinkCount
		root = previous
	}
}
