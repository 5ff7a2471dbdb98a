package launch

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

func TestOnlyThePlainFormStartsEarly(t *testing.T) {
	options, isParsed := parsePlainForm(strings.Fields("run --write a --at @7 --socket s --write -- -- make -- x"))
	require.True(t, isParsed)
	require.Equal(t, Options{SocketPath: "s", When: "@7", Timeout: client.DefaultTimeout, WriteDirectories: []string{"a", "--"}, Arguments: []string{"make", "--", "x"}}, options)
	for _, line := range []string{"", "run", "run --", "run make x", "run --help", "run --at 14:00 -- make", "run --timeout 1s -- make", "peer run -- x"} {
		_, isParsed := parsePlainForm(strings.Fields(line))
		require.False(t, isParsed, line)
	}
}

func TestReplyKeepsTheKindOfAnError(t *testing.T) {
	message, _ := EncodeReply(Reply{}, errkind.Expired.Errorf("too old"))
	_, err := decodeReply(message, nil)
	require.ErrorIs(t, err, errkind.Expired)
	require.EqualError(t, err, "too old")
	_, err = decodeReply(nil, nil)
	require.ErrorIs(t, err, errkind.Unavailable)
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(Request{Timeout: time.Second, When: "@1", WritePaths: []string{"/a", ""}}.Encode())
	f.Add([]byte("1\x00-1s\x00"))
	f.Fuzz(func(t *testing.T, message []byte) {
		if request, err := DecodeRequest(message); err == nil {
			repeated, err := DecodeRequest(request.Encode())
			require.NoError(t, err)
			require.Equal(t, request, repeated)
		}
	})
}

func TestRequestRefusesWritePathsOutsideTheCurrentTree(t *testing.T) {
	for _, path := range []string{"/..", "/a/../..", "a", "/a/", "//a", "/.pumalo", "/.pumalo/at"} {
		_, err := DecodeRequest(Request{Timeout: time.Second, WritePaths: []string{path}}.Encode())
		require.ErrorIs(t, err, errkind.Invalid, path)
	}
	_, err := DecodeRequest(Request{Timeout: time.Second, WritePaths: make([]string, maxWritePathCount+1)}.Encode())
	require.ErrorIs(t, err, errkind.TooLarge)
}

func TestAttacherIgnoresAUsersMountWithThePeersSource(t *testing.T) {
	newMount := func(mountID int, mountPoint, source, options string) *mountinfo.Info {
		return &mountinfo.Info{ID: mountID, Minor: mountID, Mountpoint: mountPoint, Root: "/", FSType: mounttable.FileSystemType,
			Source: source, VFSOptions: options}
	}
	table, devices := selectPeerMounts([]*mountinfo.Info{
		newMount(1, "/home/ann/a", "/a.sock", "rw,user_id=1000,group_id=0"),
		newMount(2, "/studio", "/a.sock", "rw,user_id=0,group_id=0"),
		newMount(3, "/other", "/b.sock", "rw,user_id=0,group_id=0"),
	}, "/a.sock")
	require.Equal(t, mounttable.Table{"/studio": {SocketPath: "/a.sock"}}, table)
	require.Equal(t, []uint64{2}, devices)
}

func TestLayoutOmitsTheStagedViewsOfOtherTasks(t *testing.T) {
	directory := t.TempDir()
	socketPath := directory + "/peer.sock"
	require.NoError(t, os.WriteFile(socketPath, nil, 0o600))
	for _, mountPoint := range []string{directory + "/a", directory + "/z"} { // before and after the staging directory
		layout, _ := findLayout(mounttable.Table{
			mountPoint:                       {SocketPath: socketPath},
			socketPath + StagingInfix + "17": {SocketPath: socketPath, IsTaskView: true},
		}, socketPath, "")
		require.Equal(t, Layout{MountPoint: mountPoint}, layout)
	}
}

func FuzzDecodeAttachment(f *testing.F) {
	f.Add(Attachment{SocketPath: "/s", WritePaths: []string{"/a", ""}, UserID: 1, GroupID: 2, Groups: []uint32{3, 4}}.Encode())
	f.Add([]byte("\x001"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeAttachment(encoded); err == nil {
			repeated, err := decodeAttachment(decoded.Encode())
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
		}
	})
}

func FuzzDecodePlan(f *testing.F) {
	encoded := (&plan{Layout: Layout{MountPoint: "/studio", WritePaths: []string{"/out"}}, arguments: []string{"make", ""}, view: -1}).encode()
	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodePlan(encoded); err == nil {
			repeated, err := decodePlan(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
		}
	})
}
