// Package faulthook steps the wall clock, degrades the disk and alters the answers of one node process, on the request of
// a test. Only a program that is built with the tag faultinjection contains it.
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
	// CorruptsBlocks alters every block and slice that the peer sends, after its own checks.
	CorruptsBlocks bool
	// HasUnreliableHints alters some of the answers that no read depends on: load profiles, and what the peer sends as
	// an earlier reader of a block. It also sends some readers to an earlier one, as for a hot block.
	HasUnreliableHints bool
}

// Hook applies the Settings of one node.
type Hook struct {
	dataDirectory string
	settings      atomic.Pointer[Settings]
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

// Install replaces vfs.Default.
func Install(dataDirectory string) *Hook {
	hook := &Hook{dataDirectory: dataDirectory}
	loadSettings := func() {
		settings := new(Settings)
		if encoded, err := os.ReadFile(getSettingsPath(dataDirectory)); err == nil {
			_ = json.Unmarshal(encoded, settings) // WriteSettings replaces the file atomically
		}
		hook.settings.Store(settings)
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
		return hook.settings.Load().applyDiskFaults(operation.Kind)
	}))
	return hook
}

// ReadWallClock returns the node's time.
func (h *Hook) ReadWallClock() time.Time {
	return time.Now().Round(0).Add(h.settings.Load().ClockOffset)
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
