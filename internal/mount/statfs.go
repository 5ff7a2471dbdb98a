package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
)

const statfsBlockSize = 4096

// StatFs implements fuse.RawFileSystem. Inodes are not limited, so it reports one for each block.
func (fs *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.serve(interrupt, header, "statfs", func(r *request) error {
		totalBytes, freeBytes, err := fs.GetCapacity(r)
		if err != nil {
			return err
		}
		if !namespace.IsAdministrator(header.Uid) {
			totalBytes = namespace.RoundUsedBytes(totalBytes-freeBytes) + namespace.RoundFreeBytes(freeBytes)
			freeBytes = namespace.RoundFreeBytes(freeBytes)
		}
		if limitBytes, remainingBytes, hasQuota := fs.GetQuotaCapacity(r, r.getCredentials(), fs.inodes.getDirectory(r.inode)); hasQuota {
			totalBytes, freeBytes = limitBytes, min(freeBytes, remainingBytes)
		}
		total, free := uint64(totalBytes/statfsBlockSize), uint64(freeBytes/statfsBlockSize)
		*out = fuse.StatfsOut{
			Blocks: total, Bfree: free, Bavail: free, Files: total, Ffree: free,
			Bsize: statfsBlockSize, Frsize: statfsBlockSize, NameLen: namespace.MaxNameLength,
		}
		return nil
	})
}

// getDirectory returns the directory that known is, or in which its last name is. Without one it returns the root.
func (t *inodeTable) getDirectory(known *inode) id.Identity {
	if known.isFile() {
		known = t.getDentry(known).parent
	}
	if known == nil || known.isSynthetic() {
		return id.RootIdentity
	}
	return known.identity
}
