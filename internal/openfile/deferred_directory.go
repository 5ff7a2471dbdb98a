package openfile

import (
	"context"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
)

// RecreateDirectories follows a lookup that has not found the path that getPath returns. If that leads to a deferred file whose
// directory another workstation has removed, it restores the path, and reports that the lookup must be repeated.
func (t *Table) RecreateDirectories(ctx context.Context, getPath func() string) (isChanged bool) {
	if t.deferredCount.Load() == 0 {
		return false
	}
	missingPath := getPath()
	var affected []*deferredCreate
	t.mu.Lock()
	for _, creates := range t.deferredCreates {
		for _, d := range creates {
			if rest, isBelow := strings.CutPrefix(d.name.Path, missingPath); isBelow && (rest == "" || rest[0] == '/') {
				affected = append(affected, d)
			}
		}
	}
	t.mu.Unlock()
	for _, d := range affected {
		group := d.handle.file.group
		group.editMu.Lock()
		if group.deferred == d && !d.wasKilled && d.handle.failure == nil {
			hasMoved, _ := d.recreateDirectory(ctx, d.handle.credentials) // The file's commit meets any error again.
			isChanged = isChanged || hasMoved
		}
		group.editMu.Unlock()
	}
	return isChanged
}

// recreateDirectory moves the file to the successor of its directory, if that was removed. The caller holds editMu.
func (d *deferredCreate) recreateDirectory(ctx context.Context, credentials *namespace.Credentials) (hasMoved bool, err error) {
	t := d.handle.file.table
	successor, err := t.Namespace.RecreateDirectory(ctx, credentials, d.name.Directory)
	if err != nil || successor == d.name.Directory {
		return false, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.deferredCreates[successor][d.name.Name] != nil {
		return false, errkind.Stale.Errorf("stale update refused: %q was created in the directory that replaced its own", d.name.Name)
	}
	d.removeNameLocked()
	d.name.Directory, d.handle.directory = successor, successor
	d.addNameLocked()
	return true, nil
}
