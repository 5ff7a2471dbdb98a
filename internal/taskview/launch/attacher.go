package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// The attacher is a child of root's peer that mounts a view in a namespace from package launcher. Of its input, the
// caller has chosen only the write paths, each of which stays at its own path. It takes the mount points from the
// kernel's table, covers only mounts of the peer's file systems, copies other file systems only to their own mount points, and
// resolves paths with the caller's permissions.

// AttacherName is the attacher's only argument. It reads an Attachment, and writes a result for DecodeAttacherResult.
const AttacherName = "view-attacher"

// These are the attacher's descriptors.
const namespaceDescriptor, sentinelDescriptor, viewDescriptor = 3, 4, 5

// Attachment is the input of the attacher.
type Attachment struct {
	SocketPath      string
	WritePaths      []string
	UserID, GroupID uint32
	Groups          []uint32
}

// Encode returns the standard input of the attacher.
func (a Attachment) Encode() []byte {
	identifiers := strings.Trim(fmt.Sprint(append([]uint32{a.UserID, a.GroupID}, a.Groups...)), "[]")
	return joinFields(append([]string{a.SocketPath, identifiers}, a.WritePaths...)...)
}

func decodeAttachment(encoded []byte) (Attachment, error) {
	fields := splitFields(encoded)
	if len(fields) < 2 {
		return Attachment{}, errMalformedPlan
	}
	var identifiers []uint32
	for text := range strings.FieldsSeq(fields[1]) {
		identifier, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return Attachment{}, errMalformedPlan
		}
		identifiers = append(identifiers, uint32(identifier))
	}
	if len(identifiers) < 2 {
		return Attachment{}, errMalformedPlan
	}
	return Attachment{fields[0], fields[2:], identifiers[0], identifiers[1], identifiers[2:]}, nil
}

// DecodeAttacherResult takes the standard output of the attacher.
func DecodeAttacherResult(output []byte) error {
	_, err := decodeReply(output, nil)
	return err
}

// runAttacher must run on the main thread, as an initializer does.
func runAttacher() {
	encoded, readErr := io.ReadAll(os.Stdin)
	attachment, err := decodeAttachment(encoded)
	if err = cmp.Or(readErr, err); err == nil {
		err = attachment.attach()
	}
	if errors.Is(err, unix.ENOENT) {
		err = errkind.NotFound.Errorf("%w", err)
	}
	result, _ := EncodeReply(Reply{IsAttached: true}, err)
	_, _ = os.Stdout.Write(result) // The peer reports a missing result.
	os.Exit(0)
}

func (a Attachment) attach() error {
	if err := cmp.Or(unix.Unshare(unix.CLONE_FS), unix.Setns(namespaceDescriptor, unix.CLONE_NEWNS)); err != nil {
		return fmt.Errorf("enter the task's mount namespace: %w", err)
	}
	if err := stopPropagation(); err != nil {
		return err
	}
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return err
	}
	table, devices := selectPeerMounts(mounts, a.SocketPath)
	p := plan{sentinel: sentinelDescriptor, view: viewDescriptor}
	if p.Layout, _ = findLayout(table, a.SocketPath, ""); p.MountPoint == "" {
		return errkind.NotFound.Errorf("the peer at %q has no mount of the whole tree", a.SocketPath)
	}
	p.WritePaths, devices = a.WritePaths, append(devices, readDevice(p.sentinel), readDevice(p.view))
	if err := a.assumeFilePermissions(); err != nil {
		return err
	}
	return p.attachView(mounter{devices})
}

// selectPeerMounts returns the mounts that root has made for socketPath, and their devices. Any user can give a FUSE mount
// the same type and source, but not the same user_id.
func selectPeerMounts(mounts []*mountinfo.Info, socketPath string) (table mounttable.Table, devices []uint64) {
	for _, mount := range mounts {
		isRoots := slices.Contains(strings.Split(mount.VFSOptions, ","), "user_id=0")
		if mount.FSType == mounttable.FileSystemType && mount.Source == socketPath && isRoots {
			devices = append(devices, unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)))
		} else {
			mount.FSType = ""
		}
	}
	return mounttable.NewTable(mounts), devices
}

// assumeFilePermissions keeps the real and effective user, so the caller can neither signal nor trace the attacher. The
// kernel removes the capabilities that override file permissions.
func (a Attachment) assumeFilePermissions() error {
	groups := make([]int, len(a.Groups))
	for index, group := range a.Groups {
		groups[index] = int(group)
	}
	err := cmp.Or(unix.Setgroups(groups), unix.Setfsgid(int(a.GroupID)), unix.Setfsuid(int(a.UserID)))
	// The last two report no failure, but return the current value.
	groupID, _ := unix.SetfsgidRetGid(-1)
	userID, _ := unix.SetfsuidRetUid(-1)
	if err == nil && (uint32(userID) != a.UserID || uint32(groupID) != a.GroupID) {
		err = unix.EPERM
	}
	if err != nil {
		return fmt.Errorf("assume the file permissions of uid %d: %w", a.UserID, err)
	}
	return nil
}
