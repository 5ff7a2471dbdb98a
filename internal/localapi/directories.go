package localapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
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
	umask := request.UmaskClearedMode & 0o777
	return &localapipb.Empty{}, createDirectory(ctx, caller, request.Path, namespace.NewNode{Kind: version.KindDirectory, Mode: decodeMode(request.Mode) | umask, Umask: umask})
}

func (s *Server) createDirectory(ctx context.Context, caller *rpc.Caller, path []byte, directory namespace.NewNode) error {
	location, err := s.resolveWritable(ctx, caller, path, false)
	if err != nil {
		return err
	}
	if location.Node.Exists() {
		return errkind.Exists
	}
	_, err = s.Namespace.Create(ctx, s.getCredentials(ctx, caller), getEntry(location), directory)
	return err
}

func (s *Server) createDirectoryWithParents(ctx context.Context, caller *rpc.Caller, path []byte, directory namespace.NewNode) error {
	path = bytes.TrimRight(path, "/")
	err := s.createDirectory(ctx, caller, path, directory)
	if separator := bytes.LastIndexByte(path, '/'); errors.Is(err, errkind.NotFound) && separator > 0 {
		const ownerWriteAndSearch = 0o300
		parent := directory
		parent.Mode, parent.Umask = parent.Mode|ownerWriteAndSearch, parent.Umask&^ownerWriteAndSearch
		if err = s.createDirectoryWithParents(ctx, caller, path[:separator], parent); err != nil {
			return err
		}
		if err = s.createDirectory(ctx, caller, path, directory); errors.Is(err, errkind.Unavailable) || errors.Is(err, errkind.Overloaded) {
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
		if replaced.Base, err = s.findReplacedBase(ctx, credentials, request, target.Node); err != nil {
			return nil, err
		}
	}
	outcome, err := s.Namespace.Rename(ctx, credentials, getEntry(source), replaced, mode)
	if err != nil || !outcome.Node.Exists() || source.Node.Identity == target.Node.Identity { // Nothing has moved.
		return cmp.Or(request.LastRead, &localapipb.LastRead{}), err
	}
	return &localapipb.LastRead{Identity: outcome.Node.Identity[:], Sequence: outcome.Node.Root.Sequence, CommitIndex: uint64(outcome.Node.Pointer.Index)}, nil
}

// findReplacedBase returns the content that a rename may replace after request.LastRead: that of current if the client has read it,
// or if its user has made every save since through this peer, and otherwise none.
func (s *Server) findReplacedBase(ctx context.Context, credentials *namespace.Credentials, request *localapipb.RenameRequest, current tree.Node,
) (namespace.Base, error) {
	noContent := namespace.Base{ContentSequence: 1} // No file has the zero identity.
	switch {
	case !current.Exists():
		return noContent, nil
	case current.IsLost() || current.Root.Kind != version.KindFile: // A read follows a symlink, and a rename does not.
		return namespace.Base{}, nil
	}
	own, lastRead := s.Namespace.GetAuthor(credentials), request.LastRead
	for root := current.Root; ; {
		isReadFile, isOwn := bytes.Equal(lastRead.Identity, root.Identity[:]), own == tree.Author{User: root.Author, Host: root.Host}
		previousVersion := root.Parent
		if !root.Replaced.IsZero() && !isReadFile {
			previousVersion = root.Replaced
		}
		switch {
		case isReadFile && root.ContentSequence <= lastRead.Sequence:
			return namespace.GetBase(current), nil
		case !isOwn && (root.ContentSequence == root.Sequence || !root.Replaced.IsZero()):
			return noContent, nil
		case previousVersion.IsZero(): // The user created the file. Nothing in it says what had the name before, or who gave it the name.
			if isOwn, err := s.isOwnPathHistory(ctx, credentials, string(request.NewPath), lastRead); !isOwn {
				return noContent, err
			}
			return namespace.GetBase(current), nil
		}
		previous, err := s.Namespace.Tree.Versions.LoadRoot(ctx, previousVersion)
		if err != nil {
			return noContent, ctx.Err()
		}
		root = previous
	}
}

// isOwnPathHistory reports whether the user has, through this peer, made every save at path since lastRead, and put every file there.
func (s *Server) isOwnPathHistory(ctx context.Context, credentials *namespace.Credentials, path string, lastRead *localapipb.LastRead) (bool, error) {
	own, readIndex := s.Namespace.GetAuthor(credentials), id.CommitIndex(lastRead.CommitIndex)
	isOwn := func(root *version.Root) bool { return own == tree.Author{User: root.Author, Host: root.Host} }
	// A file keeps its version when its directory is moved to the path, so that version can precede the read.
	isOwnSinceRead := func(node tree.Node) bool {
		if !isOwn(node.Root) || readIndex == 0 {
			return isOwn(node.Root)
		}
		pointers, err := s.Namespace.Tree.Ring.ReadAt(ctx, readIndex, []id.Identity{node.Identity})
		return err == nil && pointers[0].Version != node.Pointer.Version // The log may lack saves once readIndex has expired.
	}
	errUnread := errors.New("the path has had a version that is neither read nor the user's")
	var newer tree.Node
	request := history.Request{Credentials: credentials, Path: path, StepTimeout: namespace.DefaultTimeout, OldestIndex: readIndex}
	err := s.getHistory().Log(ctx, request, s.Namespace.Tree.Ring.GetObservedIndex(), func(entry history.LogEntry) error {
		root, hasNewerTakenName := entry.Root, newer.Exists() && (newer.Identity != entry.Identity || entry.RemovalIndex != 0)
		// A client of an earlier release sends no commit index for an unused path.
		wasRemovedBeforeRead := entry.RemovalIndex != 0 && (entry.RemovalIndex <= readIndex || readIndex == 0 && len(lastRead.Identity) == 0)
		switch isBeforeRead := entry.Pointer.Index <= readIndex; {
		case hasNewerTakenName && !isOwnSinceRead(newer):
			return errUnread
		case bytes.Equal(lastRead.Identity, entry.Identity[:]) && root.ContentSequence <= lastRead.Sequence,
			wasRemovedBeforeRead, isBeforeRead && root.Kind != version.KindFile:
			return fs.SkipAll
		case isBeforeRead: // At the read, the path led to another directory.
			return errUnread
		case !isOwn(root) && root.ContentSequence == root.Sequence:
			return errUnread
		}
		newer = entry.Node
		return nil
	})
	switch {
	case errors.Is(err, fs.SkipAll), errors.Is(err, errUnread):
		return errors.Is(err, fs.SkipAll), ctx.Err()
	case err != nil && !errors.Is(err, errkind.NotFound):
		return false, err
	}
	return !newer.Exists() || isOwnSinceRead(newer), ctx.Err()
}
