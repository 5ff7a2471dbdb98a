package mount_test

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
)

type errorRecorder struct {
	testing.TB
	errorCount int
}

func (r *errorRecorder) Errorf(string, ...any) { r.errorCount++ }

type panickingFileSystem struct{ fuse.RawFileSystem }

func (panickingFileSystem) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	panic("planted")
}

func TestCheckLogFindsAPanicThatAMountRecovered(t *testing.T) {
	var log bytes.Buffer
	recorder, handler := &errorRecorder{TB: t}, slog.NewJSONHandler(&log, nil)
	slog.New(handler).Warn("a call on the mount failed")
	testcluster.CheckLog(recorder, "peer1", log.Bytes())
	require.Zero(t, recorder.errorCount)

	const opcodeStatFs = 17
	header := fuse.InHeader{Opcode: opcodeStatFs, Unique: 1, NodeId: fuse.FUSE_ROOT_ID}
	header.Length = uint32(binary.Size(header))
	request, err := binary.Append(nil, binary.NativeEndian, header)
	require.NoError(t, err)
	server := fuse.NewProtocolServer(panickingFileSystem{fuse.NewDefaultRawFileSystem()}, &fuse.MountOptions{Logger: slog.NewLogLogger(handler, slog.LevelWarn)})
	server.HandleRequest([][]byte{request}, [][]byte{make([]byte, 4096)})
	testcluster.CheckLog(recorder, "peer1", log.Bytes())
	require.Equal(t, 1, recorder.errorCount)
}
