package quota

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// A restored file shares the blocks of its origin. So the origin stops counting as history, and of the restored copies that
// have been replaced in turn only the newest counts, and only while none is current.

func encodeOrigin(origin version.Origin) *quotapb.Origin {
	if origin == (version.Origin{}) {
		return nil
	}
	return &quotapb.Origin{Identity: origin.Identity[:], ContentSequence: origin.ContentSequence}
}

// decodeOrigin returns zero for a missing or malformed origin.
func decodeOrigin(encoded *quotapb.Origin) version.Origin {
	if len(encoded.GetIdentity()) != len(id.Identity{}) {
		return version.Origin{}
	}
	return version.Origin{Identity: id.Identity(encoded.Identity), ContentSequence: encoded.ContentSequence}
}

// restoration has the retained versions with one origin.
type restoration struct {
	currentCount int
	// newest is the history of the copy that was replaced last, at newestIndex.
	newest      charge
	newestIndex id.CommitIndex
}

// addRestoredLocked adds the charge of a version with origin, which replacedIndex has replaced if it has history.
func (l *ledger) addRestoredLocked(origin version.Origin, added charge, replacedIndex id.CommitIndex) {
	r := l.restorations[origin]
	if r == nil {
		r = &restoration{}
		l.restorations[origin], l.unresolvedOrigins[origin] = r, added.directories
	}
	if r.currentCount <= 0 {
		l.addChargeLocked(r.newest, -1)
	}
	if added.current > 0 {
		r.currentCount++
	} else if added.current < 0 {
		r.currentCount--
	}
	l.addChargeLocked(charge{added.directories, userUsage{added.user, byteCounts{current: added.current}}}, 1)
	if added.current = 0; !added.isZero() && replacedIndex >= r.newestIndex {
		r.newest, r.newestIndex = added, replacedIndex
	}
	if r.currentCount <= 0 {
		l.addChargeLocked(r.newest, 1)
	}
}

// resolveOrigins takes the history of each new origin out of target.
func (s *Service) resolveOrigins(ctx context.Context, target *ledger) error {
	if err := target.resolveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer target.resolveLock.Release(1)
	origins := target.listUnresolvedOrigins()
	if len(origins) == 0 {
		return nil
	}
	reader, err := s.newCurrentReader(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(countConcurrency)
	for origin, copyDirectories := range origins {
		group.Go(func() error {
			found, err := target.findOriginCharge(ctx, reader, origin)
			if len(found.directories) == 0 { // The origin records none.
				found.directories = copyDirectories
			}
			if err == nil {
				target.resolveOrigin(origin, found)
			}
			return err
		})
	}
	return group.Wait()
}

// findOriginCharge returns what the last version with the content of origin counts as history.
func (l *ledger) findOriginCharge(ctx context.Context, reader *retention.HistoryReader, origin version.Origin) (found charge, err error) {
	var newer version.Content
	err = reader.VisitRevisions(ctx, origin.Identity, pointer.Pointer{}, func(revision retention.Revision) (err error) {
		if revision.Root == nil {
			return nil
		}
		if revision.Root.ContentSequence > origin.ContentSequence {
			newer = revision.Root.Content
			return nil
		}
		if revision.Root.ContentSequence < origin.ContentSequence {
			return fs.SkipAll
		}
		if revision.Successor == (pointer.Pointer{}) { // It is current, or was deleted before the retention period.
			current, err := reader.ReadPointers(ctx, []id.Identity{origin.Identity})
			if err != nil || current[0].Version == revision.Version {
				return cmp.Or(err, fs.SkipAll)
			}
		}
		found, err = l.retention.computeCharge(ctx, reader, revision, newer, location.GetDirectories(revision.Root))
		return cmp.Or(err, fs.SkipAll)
	})
	if errors.Is(err, fs.SkipAll) {
		err = nil
	}
	return found, err
}

func (l *ledger) listUnresolvedOrigins() map[version.Origin][]id.Identity {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.unresolvedOrigins)
}

func (l *ledger) resolveOrigin(origin version.Origin, released charge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.unresolvedOrigins, origin)
	l.addChargeLocked(released, -1)
}

func (s *Service) newCurrentReader(ctx context.Context) (*retention.HistoryReader, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	_, index, err := s.ring.Read(ctx, nil)
	return retention.NewHistoryReader(s.ring, s.Fetch, index), err
}

// countOriginBytes returns the OriginBytes of the answer to query.
func (s *Service) countOriginBytes(ctx context.Context, source *ledger, query *quotapb.Query) (int64, error) {
	origin := decodeOrigin(query.Origin)
	if origin == (version.Origin{}) || len(query.Directories) == 0 {
		return 0, nil
	}
	directory, err := id.IdentityFromBytes(query.Directories[0])
	if err != nil {
		return 0, err
	}
	released, wasRestored := source.getRestoredHistory(origin)
	if !wasRestored {
		reader, err := s.newCurrentReader(ctx)
		if err == nil {
			released, err = source.findOriginCharge(ctx, reader, origin)
		}
		if err != nil {
			return 0, err
		}
	}
	// An origin that records no directory is taken to be where it is restored.
	if len(released.directories) > 0 && !source.hasAnyBelow(directory, released.directories) {
		return 0, nil
	}
	return released.history + released.snapshot, nil
}

// getRestoredHistory returns what the copies of origin count as history.
func (l *ledger) getRestoredHistory(origin version.Origin) (history charge, wasRestored bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.restorations[origin]
	if r != nil && r.currentCount <= 0 {
		history = r.newest
	}
	return history, r != nil
}
