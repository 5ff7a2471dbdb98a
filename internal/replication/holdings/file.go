package holdings

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

const (
	membershipFileName = "buckets"

	minimumSaveInterval = 200 * time.Millisecond
	saveRetryInterval   = 10 * time.Second
)

func (t *Table) getMembershipPath() string {
	return t.FS.PathJoin(t.Directory, membershipFileName)
}

// loadHoldings restores the bucket states. The disk may be old, so a member restarts as joining. Without a usable
// file, each bucket with a block is partial, which is safe.
func (t *Table) loadHoldings() error {
	if err := atomicfile.CreateDirectory(t.FS, t.Directory); err != nil {
		return fmt.Errorf("create the bucket state directory: %w", err)
	}
	saved, err := t.readSavedState()
	if errors.Is(err, errkind.Corrupt) {
		t.Logger.Warn("ignoring a corrupt bucket state file", "path", t.getMembershipPath(), "error", err)
	} else if err != nil {
		return fmt.Errorf("read bucket state file %s: %w", t.getMembershipPath(), err)
	}
	t.isInitialized = saved.isClusterInitialized
	for _, record := range saved.memberships {
		t.setStateLocked(record.bucket, bucket.Joining)
		held := &t.buckets[record.bucket]
		held.MemberSince, held.IsContinuous, held.LastMembers = record.memberSince, record.isContinuous, record.lastMembers
		if record.isContinuous {
			held.LastMembers = t.listNodeIDs(nil)
		}
	}
	t.Store.SetObserver(t.observeBlock)
	counts, _ := t.GetStateCounts()
	t.IsRestarted = counts[bucket.None] < t.Layout.Count
	return nil
}

// readSavedState returns the zero state if there is no file.
func (t *Table) readSavedState() (savedState, error) {
	data, err := atomicfile.ReadFile(t.FS, t.getMembershipPath())
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{}, nil
	} else if err != nil {
		return savedState{}, err
	}
	return decodeSavedState(t.Layout, data)
}

// RunSaveLoop writes the memberships after they change, and once more when ctx ends.
func (t *Table) RunSaveLoop(ctx context.Context) {
	for isOpen := true; isOpen; {
		isOpen = t.saveSignal.Wait(ctx)
		delay := minimumSaveInterval
		if err := atomicfile.ReplaceFile(t.FS, t.getMembershipPath(), t.getSavedState().encode(t.Layout)); err != nil {
			t.Logger.Warn("cannot write the bucket state file", "path", t.getMembershipPath(), "error", err)
			t.saveSignal.Notify()
			delay = saveRetryInterval
		}
		goroutine.Sleep(ctx, delay)
	}
}

func (t *Table) getSavedState() savedState {
	t.mu.Lock()
	defer t.mu.Unlock()
	saved := savedState{isClusterInitialized: t.isInitialized}
	for index := range t.buckets {
		if held := &t.buckets[index]; held.State.IsMember() {
			saved.memberships = append(saved.memberships, membership{bucket.Number(index), held.MemberSince, false, held.LastMembers})
		}
	}
	return saved
}
