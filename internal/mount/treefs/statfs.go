package treefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
)

const statfsBlockSize = 4096

// ReadCapacity answers a STATFS. Inodes are not limited, so it reports one for each block.
func (r *Request[State]) ReadCapacity(out *fuse.StatfsOut) error {
	fs := r.fs
	totalBytes, freeBytes, err := fs.GetCapacity(r)
	if err != nil {
		return err
	}
	if !namespace.IsAdministrator(r.Caller.Uid) {
		totalBytes = namespace.RoundUsedBytes(totalBytes-freeBytes) + namespace.RoundFreeBytes(freeBytes)
		freeBytes = namespace.RoundFreeBytes(freeBytes)
	}
	if limitBytes, remainingBytes, hasQuota := fs.GetQuotaCapacity(r, r.GetCredentials(), fs.getDirectory(r.Inode)); hasQuota {
		totalBytes, freeBytes = limitBytes, min(freeBytes, remainingBytes)
	}
	total, free := uint64(totalBytes/statfsBlockSize), uint64(freeBytes/statfsBlockSize)
	*out = fuse.StatfsOut{
		Blocks: total, Bfree: free, Bavail: free, Files: total, Ffree: free,
		Bsize: statfsBlockSize, Frsize: statfsBlockSize, NameLen: namespace.MaxNameLength,
	}
	return nil
}

// getDirectory returns the directory that known is, or in which its last name is. Without one it returns the root.
func (fs *FileSystem[State]) getDirectory(known *nodes.Inode[State]) id.Identity {
	if known.IsFile() {
		known = fs.Inodes.GetEntry(known).Parent
	}
	if known == nil || known.IsSynthetic() {
		return id.RootIdentity
	}
	return known.Identity
}
