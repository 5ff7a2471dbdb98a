package history

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	purgedDirectoryKeyPrefix     = "purged-directory/"
	purgedDirectoryFormatVersion = 1
	// maxPermissionChanges and maxACLBytes bound a record. Before its oldest change, only owners pass the directory.
	maxPermissionChanges, maxACLBytes = 256, 16 << 10
)

// PurgedDirectory is what a purge records of a directory, without any name: who could search it, and when. That decides
// who may read the earlier history of the directories that have moved out of it.
type PurgedDirectory struct {
	FormatVersion int                `json:"format_version"`
	Changes       []permissionChange `json:"changes"` // newest first

	aclBytes int
}

type permissionChange struct {
	Index    id.CommitIndex `json:"index"`
	UnixNano int64          `json:"unix_nano"`
	Mode     uint32         `json:"mode"`
	UID      uint32         `json:"uid"`
	GID      uint32         `json:"gid"`
	Parent   []byte         `json:"parent"`
	ACL      acl.ACL        `json:"acl,omitempty"`
}

func (c *permissionChange) getPermissions() acl.Permissions {
	return acl.Permissions{Mode: c.Mode, UID: c.UID, GID: c.GID, ACL: c.ACL}
}

// AddEarlierVersion takes the versions of the directory, newest first.
func (d *PurgedDirectory) AddEarlierVersion(committed pointer.Pointer, root *version.Root) {
	parent := root.ParentDirectory
	change := permissionChange{committed.Index, committed.UnixNano, root.Mode, root.UID, root.GID, parent[:], acl.GetStored(root, acl.AccessName)}
	if count := len(d.Changes); count > 0 {
		if later := &d.Changes[count-1]; later.getPermissions().Equal(change.getPermissions()) && id.Identity(later.Parent) == parent {
			*later = change
			return
		}
	}
	if !d.isFull() {
		d.Changes, d.aclBytes = append(d.Changes, change), d.aclBytes+len(change.ACL)
	}
}

// isFull reports that the last change exceeds a limit. It can span skipped ones.
func (d *PurgedDirectory) isFull() bool {
	return len(d.Changes) > maxPermissionChanges || d.aclBytes > maxACLBytes
}

// NewWrite returns the permanent record of directory.
func (d *PurgedDirectory) NewWrite(directory id.Identity) pointer.RecordWrite {
	changes := d.Changes
	if d.isFull() {
		changes = changes[:len(changes)-1]
	}
	value, _ := json.Marshal(PurgedDirectory{FormatVersion: purgedDirectoryFormatVersion, Changes: changes}) // integers and bytes always encode
	return pointer.RecordWrite{Key: purgedDirectoryKeyPrefix + directory.String(), ExpectedRevision: pointer.AnyRevision, Value: value}
}

// loadPurgedDirectory returns a node with the permissions and parent that directory had at index. It does not exist if no purge
// has recorded them.
func (h *History) loadPurgedDirectory(ctx context.Context, directory id.Identity, index id.CommitIndex) (tree.Node, error) {
	key := purgedDirectoryKeyPrefix + directory.String()
	var records []pointer.Record
	hasMajority, err := tryWithMajority(ctx, func(ctx context.Context) (err error) {
		records, err = h.tree.Ring.ListRecords(ctx, key, false)
		return err
	})
	if !hasMajority {
		records, err = h.tree.Ring.ListRecords(ctx, key, true)
	}
	if err != nil || len(records) == 0 {
		return tree.Node{}, err
	}
	var decoded PurgedDirectory
	if err := json.Unmarshal(records[0].Value, &decoded); err != nil {
		return tree.Node{}, fmt.Errorf("decode record %q: %w", key, err)
	} else if decoded.FormatVersion != purgedDirectoryFormatVersion {
		return tree.Node{}, errkind.Unsupported.Errorf("record %q has format version %d, expected %d", key, decoded.FormatVersion, purgedDirectoryFormatVersion)
	}
	for _, change := range decoded.Changes {
		if change.Index <= index {
			root := &version.Root{Identity: directory, Kind: version.KindDirectory}
			change.getPermissions().ApplyTo(root)
			copy(root.ParentDirectory[:], change.Parent)
			return tree.Node{Identity: directory, Pointer: pointer.Pointer{Index: change.Index, UnixNano: change.UnixNano}, Root: root}, nil
		}
	}
	return tree.Node{}, nil
}
