package openfile

import (
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
)

// The oracle's checks of new files.

// followAdoptions moves each description to the file whose inode number it now shows.
func (o *oracle) followAdoptions() {
	for _, d := range o.descriptions {
		if file := o.getFile(d.inode.file.GetIdentity()); file != d.file {
			for _, write := range o.writes[1:] {
				write.description.followFile(d.file, file)
			}
			d.followFile(d.file, file)
		}
	}
}

func (d *descriptionRecord) followFile(previous, next *fileRecord) {
	if d.file == previous {
		d.file = next
	}
}

// isUncommitted reports whether d has created a file that no other peer has seen, and that can still be saved.
func (d *descriptionRecord) isUncommitted() bool {
	return d.intent.IsNew && !d.file.node.Exists() && d.file.remover == nil && !d.hasFailed && !d.isAbandoned && !d.opener.isKilled && !d.isOrphaned
}

// recordUncommittedRemovals covers the files that s has both committed and removed, which the observer never saw.
func (o *oracle) recordUncommittedRemovals(s *step) {
	for _, d := range o.descriptions {
		isRemoved := (s.kind == stepUnlink && s.name == d.name) || (s.kind == stepPlace && s.targetName == d.name)
		if isRemoved && s.err == nil && d.kernel == s.kernel && d.intent.IsNew && !d.file.node.Exists() && d.file.remover == nil {
			d.file.remover = s.process
		}
	}
}

func (o *oracle) checkCreates(s *step, d *descriptionRecord) {
	if d != nil && d.isUncommitted() {
		isCreatorsClose := s.kind == stepClose && (s.process == d.opener || slices.Contains(d.writers, s.process))
		switch {
		case s.err != nil:
			d.hasFailed = d.hasFailed || s.kind == stepClose || s.kind == stepSync || errkind.Of(s.err) == errkind.Stale || errkind.Of(s.err) == errkind.LockLost
		case s.kind == stepSync, s.kind == stepLock && s.lock.Type != filelock.Unlock, isCreatorsClose && !s.process.isKilled:
			o.reportViolation("lost create", "%s is acknowledged and does not exist", d.name)
		}
	}
	if s.kind != stepOpen {
		return
	}
	if d != nil && d.intent.IsNew && d.intent.Truncates && d.file.node.Exists() && !strings.HasSuffix(d.name, ".log") {
		o.reportViolation("visible empty file", "%s exists before its first save", d.name)
	}
	if d != nil && d.intent.IsExclusive && !d.file.node.Exists() {
		o.reportViolation("two winners", "the exclusive create of %s has returned, and the name is unused on other peers", d.name)
	}
}
