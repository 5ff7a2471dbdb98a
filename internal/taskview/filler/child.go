package filler

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

const (
	childName = "view-filler"
	// threadCount, for each batch, keeps the peer's queue of requests from running empty.
	threadCount = 8
)

// The child reads the root of a view and a stream from its standard input, for each batch.
func init() {
	if len(os.Args) != 1 || os.Args[0] != childName {
		return
	}
	for control := make([]byte, unix.CmsgSpace(2*4)); ; {
		_, controlLength, _, _, err := unix.Recvmsg(unix.Stdin, make([]byte, 1), control, 0)
		if files := launch.ParseFiles(control[:max(controlLength, 0)]); len(files) == 2 {
			go fillBatch(files[0], files[1])
		} else if !errors.Is(err, unix.EINTR) {
			os.Exit(0)
		}
	}
}

// encodeAccesses writes each path with a NUL, the number of its ranges, and their offsets and lengths.
func encodeAccesses(accesses []profile.Access) (encoded []byte) {
	for _, access := range accesses {
		if strings.Contains(access.Path, "\x00") {
			continue
		}
		encoded = binary.NativeEndian.AppendUint64(append(append(encoded, access.Path...), 0), uint64(len(access.Ranges)))
		for _, r := range access.Ranges {
			encoded = binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(encoded, uint64(r.Offset)), uint64(r.Length))
		}
	}
	return encoded
}

// decodeAccesses takes the whole result of encodeAccesses.
func decodeAccesses(encoded []byte) (accesses []profile.Access) {
	takeNumber := func() int64 {
		number := binary.NativeEndian.Uint64(encoded)
		encoded = encoded[8:]
		return int64(number)
	}
	for len(encoded) > 0 {
		access := profile.Access{Path: unix.ByteSliceToString(encoded)}
		encoded = encoded[len(access.Path)+1:]
		for range takeNumber() {
			access.Ranges = append(access.Ranges, profile.Range{Offset: takeNumber(), Length: takeNumber()})
		}
		accesses = append(accesses, access)
	}
	return accesses
}

func fillBatch(root, stream *os.File) {
	defer stream.Close()
	defer root.Close()
	encoded, err := io.ReadAll(stream)
	if err != nil {
		return
	}
	accesses := decodeAccesses(encoded)
	var nextIndex atomic.Int64
	var threads sync.WaitGroup
	for range min(threadCount, len(accesses)) {
		threads.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(accesses)); index = nextIndex.Add(1) - 1 {
				fillAccess(int(root.Fd()), accesses[index])
			}
		})
	}
	threads.Wait()
}

// fillAccess ignores failures, which the task's own call reports.
func fillAccess(root int, access profile.Access) {
	open := func(flags uint64) (int, error) {
		return unix.Openat2(root, "."+access.Path, &unix.OpenHow{Flags: flags | unix.O_NOFOLLOW, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
	}
	found, err := open(unix.O_PATH)
	if err != nil {
		return
	}
	defer unix.Close(found)
	var status unix.Stat_t
	if len(access.Ranges) == 0 || unix.Fstat(found, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	file, err := open(unix.O_RDONLY)
	if err != nil {
		return
	}
	defer unix.Close(file)
	for _, r := range access.Ranges {
		_ = unix.Fadvise(file, r.Offset, r.Length, unix.FADV_WILLNEED)
	}
	// Waiting for one page bounds the reads in progress.
	_, _ = unix.Pread(file, make([]byte, 1), access.Ranges[0].Offset)
}
