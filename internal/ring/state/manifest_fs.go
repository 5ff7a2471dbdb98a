package state

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryInterval = 500 * time.Millisecond

// manifestFS repeats the writes of Pebble's manifest while the disk is full, because Pebble ends the process if one fails.
// It does the same for the other files that pebble.Open writes, whose failure leaks a descriptor and a goroutine.
// Store.Close waits for space meanwhile. Nothing is repeated unless a callback of Config can report the wait.
type manifestFS struct {
	vfs.FS
	config Config
	isOpen atomic.Bool // of the database
}

func (m *manifestFS) Unwrap() vfs.FS { return m.FS }

func (m *manifestFS) retryWhileFull(operation func() error) error {
	for {
		err, reportWait := operation(), m.config.OnOpenWait
		if m.isOpen.Load() {
			reportWait = m.config.OnFailure
		}
		if !errors.Is(err, syscall.ENOSPC) || reportWait == nil {
			return err
		}
		reportWait(fmt.Errorf("write the state: %w", err))
		time.Sleep(fullDiskRetryInterval)
	}
}

func (m *manifestFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	name := m.PathBase(path)
	isManifest := strings.HasPrefix(name, "MANIFEST") || strings.HasPrefix(name, "marker.manifest")
	if path != m.PathJoin(m.config.Directory, name) || !isManifest && m.isOpen.Load() {
		return m.FS.Create(path, category)
	}
	if err := m.retryWhileFull(func() error { file, err = m.FS.Create(path, category); return err }); err != nil {
		return nil, err
	}
	if !isManifest && !strings.HasSuffix(name, ".dbtmp") { // A write after the opening may fail.
		return file, nil
	}
	return manifestFile{file, m}, nil
}

// manifestFile repeats no sync, because the pages of a failed one may never be written.
type manifestFile struct {
	vfs.File
	fileSystem *manifestFS
}

func (f manifestFile) Write(data []byte) (writtenSize int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}
