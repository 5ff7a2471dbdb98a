package namespace

import (
	"context"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/spinmutex"
)

// OpenVersion is a version that is in use on this workstation.
type OpenVersion struct {
	// GetVersion returns the version, which may change while it is open.
	GetVersion func() id.Version
	// RestampBlocks, which may be nil, confirms in epoch the unsaved blocks that no version names yet.
	RestampBlocks func(ctx context.Context, epoch id.Epoch) error
	// IsPast marks a version from history, which may be close to its expiry.
	IsPast bool
}

// PinOpenVersion keeps garbage collection from taking open until release is called.
func (n *Namespace) PinOpenVersion(open *OpenVersion) (release func()) {
	if n.openVersions.add(open) {
		n.background.Go(n.maintainPins)
	}
	return func() { n.openVersions.remove(open) }
}

// PinPastVersion is PinOpenVersion for a fixed version.
func (n *Namespace) PinPastVersion(pinned id.Version) (release func()) {
	return n.PinOpenVersion(&OpenVersion{GetVersion: func() id.Version { return pinned }, IsPast: true})
}

type openVersionTable struct {
	mu       spinmutex.Mutex
	versions map[*OpenVersion]bool
	// isMaintained reports that maintainPins is running.
	isMaintained bool
	// pastVersionOpened asks maintainPins for an early renewal.
	pastVersionOpened chan struct{}
}

func (t *openVersionTable) initialize() {
	t.versions, t.pastVersionOpened = make(map[*OpenVersion]bool), make(chan struct{}, 1)
}

// add reports whether the caller must start maintainPins.
func (t *openVersionTable) add(open *OpenVersion) (needsMaintenance bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.versions[open] = true
	if open.IsPast && len(t.pastVersionOpened) == 0 {
		t.pastVersionOpened <- struct{}{}
	}
	needsMaintenance, t.isMaintained = !t.isMaintained, true
	return needsMaintenance
}

func (t *openVersionTable) remove(open *OpenVersion) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.versions, open)
}

// listAll returns every open version. If there is none, maintainPins must stop.
func (t *openVersionTable) listAll() []*OpenVersion {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isMaintained = len(t.versions) > 0
	return slices.Collect(maps.Keys(t.versions))
}
