package client

import (
	"io/fs"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

type (
	// VersionID names one immutable version of a file or directory. The zero value names none.
	VersionID = id.Version
	// Identity is the stable name of a file or directory across its versions and paths.
	Identity = id.Identity
	// CommitIndex numbers the cluster's transactions in order.
	CommitIndex = id.CommitIndex
	// BlockHash names a block by its content.
	BlockHash = id.Hash
)

// ParseVersionID parses the hexadecimal form that VersionID.String returns.
func ParseVersionID(text string) (VersionID, error) { return id.ParseVersion(text) }

// FileInfo describes one version of a file or directory.
type FileInfo struct {
	Name      string // the last path component; empty for a version that was found by its ID
	Identity  Identity
	VersionID VersionID
	Sequence  uint64 // counts the identity's versions from 1

	// The transaction that made the version current. Zero for a version that was found by its ID.
	CommitIndex CommitIndex
	CommitTime  time.Time

	Size          int64 // bytes, or the entry count of a directory that the caller may list
	Mode          fs.FileMode
	UID, GID      uint32
	LinkCount     uint32
	ModifyTime    time.Time
	Author, Host  string // who saved the version, and on which workstation
	SymlinkTarget string

	// aclDeniedMode has the bits of Mode that an ACL denies to some user.
	aclDeniedMode fs.FileMode
}

// IsDir reports whether the version is a directory.
func (i *FileInfo) IsDir() bool { return i.Mode.IsDir() }

func decodeFileInfo(message *localapipb.FileInfo) *FileInfo {
	info := &FileInfo{
		Name:          string(message.GetName()),
		Sequence:      message.GetSequence(),
		CommitIndex:   CommitIndex(message.GetCommitIndex()),
		Size:          message.GetSize(),
		Mode:          fs.FileMode(message.GetMode()),
		UID:           message.GetUid(),
		GID:           message.GetGid(),
		LinkCount:     message.GetLinkCount(),
		ModifyTime:    time.Unix(message.GetModifyUnixSeconds(), int64(message.GetModifyNanoseconds())),
		Author:        string(message.GetAuthor()),
		Host:          string(message.GetHost()),
		SymlinkTarget: string(message.GetSymlinkTarget()),
		aclDeniedMode: fs.FileMode(message.GetAclDeniedMode()),
	}
	copy(info.Identity[:], message.GetIdentity())
	copy(info.VersionID[:], message.GetVersion())
	if info.CommitIndex != 0 {
		info.CommitTime = time.Unix(0, message.GetCommitUnixNano())
	}
	return info
}

// ReadOption changes which version a path names.
type ReadOption func(*localapipb.Target)

// At reads the tree as it was at when: an RFC 3339 or local time, a duration ago ("90m"), "yesterday", a commit index
// ("@1234"), a snapshot name, or "last-known", which needs no ring majority. The empty string means the current tree.
func At(when string) ReadOption {
	return func(target *localapipb.Target) { target.When = []byte(when) }
}

// NoFollow selects a symbolic link in the last path component instead of its target.
func NoFollow() ReadOption {
	return func(target *localapipb.Target) { target.NoFollow = true }
}

func newTarget(path string, options []ReadOption) *localapipb.Target {
	target := &localapipb.Target{Path: []byte(path)}
	for _, option := range options {
		option(target)
	}
	return target
}
