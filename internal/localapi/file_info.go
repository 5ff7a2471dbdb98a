package localapi

import (
	"context"
	"io/fs"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	typeModes = map[version.Kind]fs.FileMode{
		version.KindDirectory: fs.ModeDir, version.KindSymlink: fs.ModeSymlink, version.KindFifo: fs.ModeNamedPipe, version.KindSocket: fs.ModeSocket,
		version.KindCharacterDevice: fs.ModeDevice | fs.ModeCharDevice, version.KindBlockDevice: fs.ModeDevice,
	}
	specialModes = [...]struct {
		posix uint32
		flag  fs.FileMode
	}{{0o4000, fs.ModeSetuid}, {0o2000, fs.ModeSetgid}, {0o1000, fs.ModeSticky}}
)

// decodeMode returns the POSIX permission bits of a mode field.
func decodeMode(field uint32) uint32 {
	mode := uint32(fs.FileMode(field).Perm())
	for _, special := range specialModes {
		if fs.FileMode(field)&special.flag != 0 {
			mode |= special.posix
		}
	}
	return mode
}

func encodeMode(root *version.Root) uint32 {
	mode := fs.FileMode(root.Mode).Perm() | typeModes[root.Kind]
	for _, special := range specialModes {
		if root.Mode&special.posix != 0 {
			mode |= special.flag
		}
	}
	return uint32(mode)
}

// hideDirectoryActivity clears the entry count of a directory, and how often and by whom its entries were changed.
func hideDirectoryActivity(info *localapipb.FileInfo) {
	if info != nil && fs.FileMode(info.Mode).IsDir() {
		info.Size, info.Sequence, info.Author, info.Host = 0, 0, nil, nil
	}
}

// hideVersion clears the version ID of a regular file, which is a hash that confirms a guess of its content.
func hideVersion(info *localapipb.FileInfo) {
	if info != nil && fs.FileMode(info.Mode).IsRegular() {
		info.Version = nil
	}
}

// hidePastActivity calls hideDirectoryActivity and hideVersion for each of infos whose entry today's permissions do not let the user read.
func (s *Server) hidePastActivity(ctx context.Context, credentials *namespace.Credentials, infos []*localapipb.FileInfo,
	entries []*namespace.PastEntry,
) error {
	if credentials.IsRoot() || len(entries) == 0 {
		return nil
	}
	accesses, err := s.Namespace.GetPastAccess(ctx, credentials, entries...)
	for index, access := range accesses {
		if access.Check(namespace.AccessRead) != nil {
			hideDirectoryActivity(infos[index])
			hideVersion(infos[index])
		}
	}
	return err
}

// encodeFileInfo hides the activity in a directory whose own mode does not let the user list it.
func encodeFileInfo(credentials *namespace.Credentials, name string, node tree.Node) *localapipb.FileInfo {
	root := node.Root
	info := &localapipb.FileInfo{
		Name: []byte(name), Identity: node.Identity[:], Version: node.Pointer.Version[:],
		CommitIndex: uint64(node.Pointer.Index), CommitUnixNano: node.Pointer.UnixNano, Sequence: root.Sequence,
		Mode: encodeMode(root), Uid: root.UID, Gid: root.GID, LinkCount: root.LinkCount, Size: root.Content.Size,
		ModifyUnixSeconds: root.ModifyTime.Unix(), ModifyNanoseconds: uint32(root.ModifyTime.Nanosecond()),
		Author: []byte(root.Author), Host: []byte(root.Host), AclDeniedMode: acl.GetPermissions(root).FindDeniedMode(),
	}
	if root.Kind == version.KindDirectory && credentials.CheckAccess(root, namespace.AccessRead) != nil {
		hideDirectoryActivity(info)
	}
	if !credentials.CanObtainReadAccess(root) && credentials.CheckAccess(root, namespace.AccessWrite) != nil { // A put names the version.
		hideVersion(info)
	}
	if root.Kind == version.KindSymlink {
		info.SymlinkTarget = []byte(namespace.GetSymlinkTarget(root))
	}
	return info
}
