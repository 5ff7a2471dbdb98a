package openfile

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A conflict that the cluster cannot list waits in a queue, and in the spool (spool.go), until it can.

const (
	maxUnlistedCount = 10_000
	// maxSpoolBytes limits the content in the spool. Beyond it a conflict keeps its upload open instead, which a restart ends.
	maxSpoolBytes = 4 << 30
	// spoolTimeout limits the copy of one file into the spool, for which its caller waits.
	spoolTimeout = 10 * time.Second
	// listTimeout limits one attempt, which may upload maxSpoolBytes.
	listTimeout       = 10 * time.Minute
	listRetryInterval = time.Second
	// An open upload does not retain the blocks that its content shares with older versions. It is used for
	// minUploadLifetime, or half of the retention period.
	minUploadLifetime = 10 * time.Minute
)

// unlistedConflict is a conflict without a ring record. Its content is in upload if that is not nil, else in file, or lost.
type unlistedConflict struct {
	draft namespace.ConflictDraft
	file  spoolFile

	content     version.Content
	written     rangeSet // of content
	upload      *sharedUpload
	sourceIndex id.CommitIndex
	queueTime   time.Time
}

// conflictQueue has the unlisted conflicts, and counts them along with those that are being stored or listed.
type conflictQueue struct {
	added goroutine.Signal

	mu                       sync.Mutex
	conflicts                []*unlistedConflict
	conflictCount, byteCount int64
}

// addUsage reports whether the totals are within their limits.
func (q *conflictQueue) addUsage(conflictCount, byteCount int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.conflictCount, q.byteCount = q.conflictCount+conflictCount, q.byteCount+byteCount
	return q.conflictCount <= maxUnlistedCount && (byteCount == 0 || q.byteCount <= maxSpoolBytes)
}

// reserve is addUsage that changes nothing if it reports false.
func (q *conflictQueue) reserve(conflictCount, byteCount int64) bool {
	isWithinLimits := q.addUsage(conflictCount, byteCount)
	if !isWithinLimits {
		q.addUsage(-conflictCount, -byteCount)
	}
	return isWithinLimits
}

func (q *conflictQueue) push(conflict *unlistedConflict) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.conflicts = append(q.conflicts, conflict)
	q.added.Notify()
}

// pop returns nil if the queue is empty.
func (q *conflictQueue) pop() (first *unlistedConflict) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.conflicts) > 0 {
		first, q.conflicts[0], q.conflicts = q.conflicts[0], nil, q.conflicts[1:]
	}
	return first
}

// queueConflict has conflict listed once the cluster answers. source, which may be nil, has its content.
func (t *Table) queueConflict(conflict *unlistedConflict, source *version.FileEditor) error {
	if !t.unlisted.reserve(1, 0) {
		return errkind.Overloaded.Errorf("%d conflicts are waiting for the cluster already", maxUnlistedCount)
	}
	if err := t.spoolConflict(conflict, source); err != nil {
		t.Logger.Warn("an unsaved file will not outlast a restart of the peer", "path", conflict.draft.GetPath(), "error", err)
	}
	if conflict.file.contentOffset > 0 {
		conflict.content, conflict.upload = version.Content{}, nil
	} else if conflict.upload != nil {
		conflict.upload.retain()
	}
	conflict.queueTime = time.Now()
	t.unlisted.push(conflict)
	return nil
}

// spoolConflict stores conflict without its content if that fails.
func (t *Table) spoolConflict(conflict *unlistedConflict, source *version.FileEditor) (contentErr error) {
	if t.SpoolDirectory == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), spoolTimeout)
	defer cancel()
	switch size := conflict.draft.Size; {
	case source == nil:
	case size > maxSpoolBytes || !t.unlisted.reserve(0, size):
		contentErr = errkind.NoSpace.Errorf("its %d bytes exceed what is left of the spool's %d", size, int64(maxSpoolBytes))
	default:
		if conflict.file, contentErr = t.writeSpoolFile(ctx, conflict.draft, source); contentErr == nil {
			return nil
		}
		t.unlisted.addUsage(0, -size)
	}
	var err error
	if conflict.file, err = t.writeSpoolFile(ctx, conflict.draft, nil); err != nil {
		return err
	}
	return contentErr
}

// listQueuedConflicts runs until the Table stops.
func (t *Table) listQueuedConflicts() {
	for t.unlisted.added.Wait(t.lifetime) {
		for conflict := t.unlisted.pop(); conflict != nil; conflict = t.unlisted.pop() {
			err := t.listQueuedConflict(conflict)
			if !isTransient(err) {
				t.removeConflict(conflict, err)
				continue
			}
			if t.unlisted.push(conflict); !goroutine.Sleep(t.lifetime, listRetryInterval) {
				return
			}
		}
	}
}

func (t *Table) listQueuedConflict(conflict *unlistedConflict) error {
	ctx, cancel := context.WithTimeout(t.lifetime, listTimeout)
	defer cancel()
	if err := t.tree.Ring.CheckMajority(ctx); err != nil {
		return err
	}
	if err := t.Namespace.CheckUnpurged(ctx, conflict.draft); err != nil && !errors.Is(err, namespace.ErrBasePurged) {
		return err
	}
	retention, err := t.Namespace.GetRetention(ctx)
	if err != nil {
		return err
	}
	attempt := *conflict
	if time.Since(conflict.queueTime) > max(minUploadLifetime, retention/2) {
		attempt.upload = nil
	}
	if conflict.file.contentOffset > 0 {
		attempt.upload, attempt.sourceIndex, attempt.draft.IsSelfContained = &sharedUpload{Upload: t.tree.NewUpload()}, 0, true
		defer attempt.upload.Close()
		if attempt.content, err = t.uploadSpoolFile(ctx, conflict.file, attempt.upload); isTransient(err) {
			return err
		} else if err != nil {
			attempt.upload = nil
		}
	}
	_, err = t.listConflict(ctx, &attempt)
	return err
}

func (t *Table) uploadSpoolFile(ctx context.Context, file spoolFile, upload *sharedUpload) (content version.Content, err error) {
	editor := t.tree.Versions.NewFileEditor(version.Content{}, upload)
	defer editor.Close()
	if err = file.copyContent(ctx, editor); err == nil {
		content, err = editor.Flush(ctx)
	}
	return content, tree.ClassifyBlockError(err)
}

// listConflict returns the version that holds the content of conflict, or zero if the cluster has refused that content.
func (t *Table) listConflict(ctx context.Context, conflict *unlistedConflict) (id.Version, error) {
	if conflict.upload != nil {
		kept, err := t.Namespace.CommitConflict(ctx, conflict.draft, conflict.content, conflict.upload, conflict.sourceIndex)
		if errors.Is(err, namespace.ErrBasePurged) && len(conflict.written) > 0 {
			source := t.tree.Versions.NewFileEditor(conflict.content, conflict.upload)
			defer source.Close()
			kept, err = t.commitWrittenBytes(ctx, conflict, source)
		}
		if err == nil || isTransient(err) || errors.Is(err, namespace.ErrPurged) {
			return kept, err
		}
	}
	return id.Version{}, t.Namespace.CommitConflictWithoutContent(ctx, conflict.draft)
}

// commitWrittenBytes lists conflict after namespace.ErrBasePurged, with holes for the bytes that source has from its base.
func (t *Table) commitWrittenBytes(ctx context.Context, conflict *unlistedConflict, source *version.FileEditor) (kept id.Version, err error) {
	upload, draft := t.tree.NewUpload(), conflict.draft
	defer upload.Close()
	target := t.tree.Versions.NewFileEditor(version.Content{}, upload)
	defer target.Close()
	err = target.Truncate(ctx, draft.Size)
	for index := 0; err == nil && index < len(conflict.written); index++ {
		err = source.CopyWrittenRange(ctx, target, conflict.written[index].start, conflict.written[index].end)
	}
	if errors.Is(err, version.ErrLost) { // A copy from the file itself has no bytes of its own.
		return kept, namespace.ErrBasePurged
	} else if err != nil {
		return kept, err
	}
	content, err := target.Flush(ctx)
	if err != nil {
		return kept, err
	}
	draft.IsSelfContained = true
	return t.Namespace.CommitConflict(ctx, draft, content, upload, 0)
}

// removeConflict frees a conflict that is listed, or whose listing has failed for good with listErr.
func (t *Table) removeConflict(conflict *unlistedConflict, listErr error) {
	if listErr != nil {
		t.Logger.Warn("an unsaved file cannot be listed as a conflict", "path", conflict.draft.GetPath(), "error", listErr)
	}
	if conflict.upload != nil {
		conflict.upload.release()
	}
	if conflict.file.path != "" {
		if err := os.Remove(conflict.file.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			t.Logger.Warn("removing a listed conflict from the spool failed", "error", err)
		}
	}
	t.unlisted.addUsage(-1, -conflict.file.byteCount)
}
