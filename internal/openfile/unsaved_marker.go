package openfile

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

// A lock is retained only briefly (retention.go). A file whose unsaved writes were all made under it stays marked in the lock's
// table until it is saved. A holder on another workstation that opens it for reading waits for that, or fails, because it
// would read what those writes replace.

const (
	unsavedFileTimeout      = 10 * time.Second
	unsavedFilePollInterval = 50 * time.Millisecond
)

// unsavedMarkers has an entry for each file whose lock has guarded every write of a change set. The value removes the set's
// marker from that lock's table, and is nil until the lock first ends. It needs editMu.
type unsavedMarkers map[id.Identity]func()

// recordWrite returns the entries that remain after a write under guards. m is nil before the first write.
func (m unsavedMarkers) recordWrite(guards []*heldLock) unsavedMarkers {
	if m == nil {
		m = unsavedMarkers{}
		for _, guard := range guards {
			m[guard.identity] = nil
		}
	}
	m.removeExcept(guards)
	return m
}

func (m unsavedMarkers) removeExcept(guards []*heldLock) {
	maps.DeleteFunc(m, func(locked id.Identity, remove func()) bool {
		isKept := slices.ContainsFunc(guards, func(guard *heldLock) bool { return guard.identity == locked })
		if !isKept && remove != nil {
			remove()
		}
		return !isKept
	})
}

// addUnsavedMarker precedes the end of held, which leaves changes unsaved. The caller holds editMu.
func (f *File) addUnsavedMarker(changes *changeSet, held *heldLock) {
	if remove, isGuarded := changes.markers[held.identity]; isGuarded && remove == nil && held.identity != f.GetIdentity() {
		changes.markers[held.identity] = f.table.Namespace.Locks.AddMarker(held.identity, filelock.GetMarker(f.GetIdentity()))
	}
}

// waitForUnsavedFile fails with errkind.WouldBlock if a former holder of one of the opener's locks does not save the file in time.
// The caller holds no mutex.
func (o *opening) waitForUnsavedFile(ctx context.Context, caller Caller) error {
	t, marker := o.file.table, filelock.GetMarker(o.file.GetIdentity())
	if !o.intent.Reads || o.intent.Truncates || o.intent.IsNew {
		return nil
	}
	lockedFiles := t.Namespace.Locks.ListMarkedFiles(marker)
	if len(lockedFiles) == 0 {
		return nil
	}
	opener := t.findProcess(caller, true)
	t.mu.Lock()
	heldFiles := getLockedFiles(opener.listLocksLocked(), o.file.GetIdentity())
	t.mu.Unlock()
	deadline := time.Now().Add(unsavedFileTimeout)
	for _, locked := range lockedFiles {
		if slices.Contains(heldFiles, locked) {
			if err := o.waitForMarker(ctx, locked, marker, deadline); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForMarker waits until the table of locked lacks marker. Only ctx limits its wait through an outage.
func (o *opening) waitForMarker(ctx context.Context, locked id.Identity, marker filelock.Marker, deadline time.Time) error {
	for {
		isMarked, err := o.file.table.Namespace.Locks.HasMarker(ctx, locked, marker)
		switch {
		case !isMarked && !isTransient(err):
			return err
		case isMarked && time.Now().After(deadline):
			return errkind.WouldBlock.Errorf("the previous holder of a lock has not closed or synced %q within %s", o.openPath, unsavedFileTimeout)
		case !goroutine.Sleep(ctx, unsavedFilePollInterval):
			return ctx.Err()
		}
	}
}
