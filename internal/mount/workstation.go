package mount

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
)

// workstation implements openfile.Kernel and openfile.System.
type workstation struct{ fs *fileSystem }

func (fs *fileSystem) newOpenFileTable() (*openfile.Table, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	return openfile.New(openfile.Config{
		Namespace: fs.Namespace, Kernel: workstation{fs}, System: workstation{fs},
		BaseLogPath: fs.SocketPath + ".bases", BootID: strings.TrimSpace(string(bootID)), Logger: fs.Logger,
		SpoolDirectory: fs.SpoolDirectory, DiskKey: fs.DiskKey, Journal: fs.Kernel.Journal,
	})
}

func (w workstation) InvalidateAttributes(fileID uint64) { w.fs.Kernel.InodeNotify(fileID, -1, 0) }

func (w workstation) InvalidatePages(fileID uint64, offset int64) {
	w.fs.Kernel.InodeNotify(fileID, offset, 0)
}

func (w workstation) ResetPages(fileID uint64, size int64) {
	if size > 0 {
		w.fs.Kernel.InodeNotifyStoreCache(fileID, size-1, []byte{0})
	}
	w.fs.Kernel.ResetInode(fileID)
}

func (w workstation) StorePages(fileID uint64, offset int64, data []byte) {
	if len(data) == 1 {
		w.fs.Kernel.StoreLastByte(fileID, offset+1, data[0])
	} else {
		w.fs.Kernel.InodeNotifyStoreCache(fileID, offset, data)
	}
}

// ConfirmSize stats the descriptor that is being locked, or else all for inodeNumber, until the kernel has kept an answer.
func (w workstation) ConfirmSize(lockerThreadID uint32, inodeNumber uint64) (isConfirmed bool) {
	const maxAttemptCount = 100
	w.fs.findCallerDescriptor(lockerThreadID, inodeNumber, true, func(descriptor process.Descriptor) (hasFailed bool) {
		for range maxAttemptCount {
			fetchedSize, cachedSize, err := w.fs.refreshSize(descriptor)
			if isConfirmed = err == nil && cachedSize == fetchedSize; isConfirmed || err != nil {
				break
			}
		}
		return !isConfirmed
	})
	return isConfirmed
}

func (w workstation) CanMapDirectHandles() bool {
	return w.fs.Kernel.GetCapabilities()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

func (w workstation) ReadProcess(processID uint32) (parentID uint32, startTime uint64, err error) {
	if openfile.IsSMBClient(processID) {
		return 0, 0, w.fs.smbClients.checkClient(processID)
	}
	return process.ReadOrigin(processID)
}

func (w workstation) WasKilled(threadID uint32) bool {
	return process.WasKilled(threadID) || w.fs.smbClients.isDisconnected(threadID)
}

func (workstation) IsExiting(threadID uint32) bool { return process.IsExiting(threadID) }

func (workstation) WatchExit(processID uint32) openfile.ExitWatch {
	return process.WatchExit(processID)
}

func (workstation) ListChildren(threadID uint32) []uint32 { return process.ListChildren(threadID) }

func (workstation) IsFork(processID uint32) bool { return process.IsFork(processID) }

func (workstation) ListSharedMappings(processID uint32) ([]uint64, error) {
	return process.ListSharedMappings(processID)
}

func (workstation) IsMappedWritable(inodeNumber uint64) bool {
	return process.IsMappedWritable(inodeNumber)
}

func (w workstation) HoldsDescriptor(processID uint32, inodeNumber uint64, matches func(openfile.Intent, int64) bool) bool {
	if openfile.IsSMBClient(processID) {
		return slices.ContainsFunc(w.fs.smbClients.listServers(processID), func(serverID uint32) bool { return w.HoldsDescriptor(serverID, inodeNumber, matches) })
	}
	return process.HoldsDescriptor(processID, inodeNumber, func(descriptor process.Descriptor) bool {
		return matches(decodeOpenFlags(descriptor.Flags), descriptor.Offset)
	})
}

func (workstation) ListMappers(inodeNumber uint64) []uint32 { return process.ListMappers(inodeNumber) }

func (workstation) HasOneThread(threadID uint32) bool { return process.HasOneThread(threadID) }

func (workstation) MultiplexesThreads(processID uint32) bool {
	return process.MultiplexesThreads(processID)
}

func (w workstation) UsesBindMount(threadID uint32, treePath string) bool {
	paths := process.ReadPathCall(threadID, process.ReadSystemCall(threadID)).Paths
	return len(paths) == 1 && slices.ContainsFunc(process.ListMountPoints(threadID, w.fs.SocketPath, treePath), func(mountPoint string) bool {
		return path.Base(mountPoint) == path.Base(paths[0].Text) && !strings.HasPrefix(paths[0].Text, w.fs.Directory+"/")
	})
}

func (w workstation) HoldsOrphanedDescriptor(processID uint32, inodeNumber uint64) bool {
	return process.HoldsDescriptor(processID, inodeNumber, func(descriptor process.Descriptor) bool {
		return !descriptor.IsOnFileSystemOf(w.fs.Directory)
	})
}
