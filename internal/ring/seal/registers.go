package seal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const valueSize = 8

// registers is a registrar's part. A register needs no checksum, because a damaged value matches no seal.
type registers struct {
	name, directory string
	fs              vfs.FS
	lock            *semaphore.Weighted // held during each access
}

// ServeRegisters serves the registers of the node name on transport, and stores them in directory.
func ServeRegisters(name string, transport rpc.Transport, fileSystem vfs.FS, directory string) {
	r := &registers{name: name, directory: directory, fs: fileSystem, lock: semaphore.NewWeighted(1)}
	rpc.Handle(transport, ringpb.MethodSwapRegister, r.handleSwap)
}

// handleSwap returns the previous value. It compares before it swaps, so that a delayed request of an ended run cannot
// restore a sealed value.
func (r *registers) handleSwap(ctx context.Context, _ *rpc.Caller, request *ringpb.RegisterSwap) (*ringpb.Registrar, error) {
	if request.Name != r.name {
		return nil, errkind.NotFound.Errorf("the request is for registrar %q, and this is %q", request.Name, r.name)
	}
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.lock.Release(1)
	path, response := r.fs.PathJoin(r.directory, fmt.Sprintf("%016x-%d", request.ClusterId, request.MemberId)), &ringpb.Registrar{}
	data, err := atomicfile.ReadFile(r.fs, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(data) == valueSize {
		response.Value = binary.BigEndian.Uint64(data)
	}
	if request.NewValue == 0 || request.ExpectedValue != response.Value {
		return response, nil
	}
	if err := atomicfile.CreateDirectory(r.fs, r.directory); err != nil {
		return nil, err
	}
	return response, atomicfile.ReplaceFile(r.fs, path, binary.BigEndian.AppendUint64(nil, request.NewValue))
}
