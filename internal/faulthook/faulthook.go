// Package faulthook steps the wall clock and degrades the disk of one node process, on the request of a test. Only a
// program that is built with the tag faultinjection contains it.
package faulthook

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
)

// PollInterval is how often a node reads its Settings.
const PollInterval = 50 * time.Millisecond

// Settings are the faults of one node.
type Settings struct {
	ClockOffset  time.Duration
	MaxSyncDelay time.Duration
	IsDiskFull   bool // writes and file creation in the data directory fail with ENOSPC
}

func getSettingsPath(dataDirectory string) string { return dataDirectory + "-faults.json" }

// WriteSettings changes the faults of the node with dataDirectory. They survive its restart.
func WriteSettings(dataDirectory string, settings Settings) error {
	encoded, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	return atomicfile.Write(getSettingsPath(dataDirectory), encoded, 0o600)
}

// Install replaces vfs.Default, and returns the function that reads the node's wall clock.
func Install(dataDirectory string) (readWallClock func() time.Time) {
	var current atomic.Pointer[Settings]
	loadSettings := func() {
		settings := new(Settings)
		if encoded, err := os.ReadFile(getSettingsPath(dataDirectory)); err == nil {
			_ = json.Unmarshal(encoded, settings) // WriteSettings replaces the file atomically
		}
		current.Store(settings)
	}
	loadSettings()
	go func() {
		for range time.Tick(PollInterval) {
			loadSettings()
		}
	}()
	vfs.Default = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !strings.HasPrefix(operation.Path, dataDirectory) {
			return nil
		}
		return current.Load().applyDiskFaults(operation.Kind)
	}))
	return func() time.Time { return time.Now().Round(0).Add(current.Load().ClockOffset) }
}

func (s *Settings) applyDiskFaults(kind errorfs.OpKind) error {
	switch kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		time.Sleep(rand.N(s.MaxSyncDelay + 1))
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if s.IsDiskFull {
			return syscall.ENOSPC
		}
	}
	return nil
}
