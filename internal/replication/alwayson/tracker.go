// Package alwayson knows which peers stay on at night: this one by its setting or its uptime, and the others through
// the overlay.
package alwayson

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	// A peer without a setting is always on once it has run for requiredUptime with no absence over maxAbsence. That is
	// longer than a workstation runs that was left on for a weekend, and allows for reboots.
	requiredUptime = 96 * time.Hour
	maxAbsence     = time.Hour

	recordInterval = 10 * time.Minute
)

// Config holds the dependencies and settings of a Tracker.
type Config struct {
	// Setting, unless it is nil, overrides the observed uptime.
	Setting *bool
	Self    *peers.Peer // the tracker sets its IsAlwaysOn
	Overlay *overlay.Node
	FS      vfs.FS
	Path    string // of the uptime file
	Logger  *slog.Logger
}

// Tracker decides whether this peer is always on, and publishes that.
type Tracker struct {
	Config
	record       uptimeRecord
	recordedTime time.Time // with the monotonic reading, which stops during a suspend
}

// NewTracker reads the uptime file. Without a valid one, the uptime starts at zero.
func NewTracker(config Config) *Tracker {
	t := &Tracker{Config: config, recordedTime: time.Now()}
	if data, err := atomicfile.ReadFile(config.FS, config.Path); err == nil {
		t.record = decodeUptimeRecord(data)
	}
	t.updateStatus()
	return t
}

func (t *Tracker) updateStatus() {
	now := time.Now()
	t.record.addRunningTime(now.Sub(t.recordedTime), now.Unix())
	t.recordedTime = now
	if t.Setting != nil {
		t.Self.IsAlwaysOn.Store(*t.Setting)
	} else {
		t.Self.IsAlwaysOn.Store(t.record.uptime >= requiredUptime)
	}
}

// RunLoop keeps the uptime file and the publication current until ctx ends.
func (t *Tracker) RunLoop(ctx context.Context) {
	for isPublished := false; ; {
		if isAlwaysOn := t.Self.IsAlwaysOn.Load(); isAlwaysOn != isPublished {
			isPublished = isAlwaysOn
			locator.SetPublished(ctx, t.Overlay, directoryKey, isAlwaysOn)
		}
		if !goroutine.Sleep(ctx, recordInterval) {
			return
		}
		t.updateStatus()
		if err := atomicfile.ReplaceFile(t.FS, t.Path, t.record.encode()); err != nil {
			t.Logger.Warn("cannot write the uptime file", "path", t.Path, "error", err)
		}
	}
}
