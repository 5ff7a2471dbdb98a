package version

import (
	"fmt"
	"slices"
	"syscall"
)

// Kind is the type of a file. The numbers are part of the stored format.
type Kind uint8

// The kinds. The zero value is not a kind.
const (
	KindFile Kind = iota + 1
	KindDirectory
	KindSymlink
	KindFifo
	KindSocket
	KindCharacterDevice
	KindBlockDevice
)

var kindNames = [...]string{KindFile: "file", KindDirectory: "directory", KindSymlink: "symlink", KindFifo: "fifo",
	KindSocket: "socket", KindCharacterDevice: "character device", KindBlockDevice: "block device"}

// IsValid reports whether k is one of the defined kinds.
func (k Kind) IsValid() bool { return k >= KindFile && k <= KindBlockDevice }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

var kindTypeBits = [...]uint32{KindFile: syscall.S_IFREG, KindDirectory: syscall.S_IFDIR, KindSymlink: syscall.S_IFLNK, KindFifo: syscall.S_IFIFO,
	KindSocket: syscall.S_IFSOCK, KindCharacterDevice: syscall.S_IFCHR, KindBlockDevice: syscall.S_IFBLK}

// GetTypeBits returns the S_IFMT bits of st_mode for a valid kind.
func (k Kind) GetTypeBits() uint32 { return kindTypeBits[k] }

// GetKind returns the kind that an st_mode has, or zero if its type is unknown.
func GetKind(mode uint32) Kind {
	return Kind(max(slices.Index(kindTypeBits[:], mode&syscall.S_IFMT), 0))
}
