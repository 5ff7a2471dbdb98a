package namespace

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// A pin is a ring record that retains versions, and expires one retention period after its last renewal.
const (
	pinKeyPrefix = pointer.PinKeyPrefix
	// firstPinTimeout limits the wait for a leader that has just failed.
	firstPinTimeout = 5 * time.Second
	// pinRenewalsPerRetention leaves room for several failed renewals before a pin expires.
	pinRenewalsPerRetention = 8
	maxPinInterval          = time.Minute
	// pinRetryInterval applies while the retention period is unknown.
	pinRetryInterval = time.Second
	// outageRetryInterval applies while the ring is unavailable. Calls then fail without a request.
	outageRetryInterval = 100 * time.Millisecond
	// pastVersionPinDelay applies to a version from history, which may be close to its expiry.
	pastVersionPinDelay = time.Second
	maxVersionsPerPin   = 1024
)

// getPinInterval returns the time between renewals, and the time to live of a pin.
func (n *Namespace) getPinInterval(ctx context.Context) (interval, timeToLive time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	retention, err := n.GetRetention(ctx)
	if err != nil {
		return pinRetryInterval, 0, err
	}
	return min(retention/pinRenewalsPerRetention, maxPinInterval), retention, nil
}

// maintainPins pins the versions of the open files for as long as there are any. A version that was current when
// it was opened stays for a retention period anyway, so a file that is closed within one interval costs nothing.
func (n *Namespace) maintainPins() {
	key := pinKeyPrefix + n.host + "/" + rand.Text()
	recordCount, renewalTime := 0, time.Now()
	for {
		interval, timeToLive, err := n.getPinInterval(n.lifetime)
		select {
		case <-time.After(interval - time.Since(renewalTime)):
		case <-n.openVersions.pastVersionOpened:
			goroutine.Sleep(n.lifetime, min(interval, pastVersionPinDelay))
		case <-n.lifetime.Done():
			return
		}
		files := n.openVersions.listAll()
		renewalTime = time.Now()
		if err == nil {
			recordCount, err = n.pinFiles(key, recordCount, files, timeToLive)
		}
		if err != nil && n.lifetime.Err() == nil {
			n.Logger.Warn("renewing the pins of open files failed", "error", err)
		}
		if len(files) == 0 {
			return
		}
	}
}

// pinFiles replaces the previousCount records under key by the versions of files, and returns the new record count.
func (n *Namespace) pinFiles(key string, previousCount int, files []*OpenVersion, timeToLive time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
	defer cancel()
	var versions []id.Version
	for _, file := range files {
		if pinned := file.GetVersion(); !pinned.IsZero() {
			versions = append(versions, pinned)
		}
	}
	var writes []pointer.RecordWrite
	for chunk := range slices.Chunk(versions, maxVersionsPerPin) {
		writes = append(writes, pointer.RecordWrite{TimeToLive: timeToLive, PinnedVersions: chunk})
	}
	recordCount := len(writes)
	for len(writes) < previousCount {
		writes = append(writes, pointer.RecordWrite{Action: pointer.DeleteRecord})
	}
	for index := range writes {
		writes[index].Key, writes[index].ExpectedRevision = fmt.Sprintf("%s/%d", key, index), pointer.AnyRevision
	}
	if len(writes) > 0 { // A new file has no version yet, but may have blocks.
		if err := n.commitPins(ctx, writes...); err != nil {
			return len(writes), err
		}
	}
	var err error
	for _, file := range files {
		if file.RestampBlocks != nil {
			err = errors.Join(err, file.RestampBlocks(ctx, n.Tree.Ring.GetEpoch()))
		}
	}
	return recordCount, err
}

// PinIndex retains the tree as of index until release is called. The pin is written in the background, so it
// needs no ring majority at first.
func (n *Namespace) PinIndex(index id.CommitIndex) (release func()) {
	return n.maintainIndexPin(n.newIndexPin(index), 0)
}

// PinPastIndex is PinIndex for a tree that may be about to expire. While the ring has a leader it waits for the pin, and
// fails with errkind.Expired if the tree is no longer retained.
func (n *Namespace) PinPastIndex(index id.CommitIndex) (release func(), err error) {
	write := n.newIndexPin(index)
	var renewalDelay time.Duration
	if n.Tree.Ring.KnowsLeader() {
		ctx, cancel := context.WithTimeout(n.lifetime, firstPinTimeout)
		defer cancel()
		if renewalDelay, write.TimeToLive, err = n.getPinInterval(ctx); err == nil {
			err = n.commitRecords(ctx, write)
		}
		if errors.Is(err, errkind.Expired) {
			return nil, err
		} else if err != nil {
			renewalDelay = 0
		}
	}
	return n.maintainIndexPin(write, renewalDelay), nil
}

func (n *Namespace) newIndexPin(index id.CommitIndex) pointer.RecordWrite {
	return pointer.RecordWrite{Key: pinKeyPrefix + n.host + "/" + rand.Text(), ExpectedRevision: pointer.AnyRevision, PinnedIndex: index}
}

// maintainIndexPin commits write after delay, and renews it until release is called.
func (n *Namespace) maintainIndexPin(write pointer.RecordWrite, delay time.Duration) (release func()) {
	pinned, release := context.WithCancel(n.lifetime)
	commit := func() error {
		ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
		defer cancel()
		return n.commitPins(ctx, write)
	}
	n.background.Go(func() {
		for isPinned := delay == 0 || goroutine.Sleep(pinned, delay); isPinned; {
			interval, timeToLive, err := n.getPinInterval(pinned)
			if write.TimeToLive = timeToLive; err == nil {
				if err = commit(); isOutage(err) {
					interval = outageRetryInterval
				}
			}
			if err != nil && pinned.Err() == nil {
				n.Logger.Warn("renewing a pin failed", "commit_index", write.PinnedIndex, "error", err)
			}
			isPinned = goroutine.Sleep(pinned, interval)
		}
		write = pointer.RecordWrite{Action: pointer.DeleteRecord, Key: write.Key, ExpectedRevision: pointer.AnyRevision}
		_ = commit() // A pin that is not deleted expires.
	})
	return release
}

// ListPinnedIndexes returns the indexes that PinIndex retains on any peer.
func (n *Namespace) ListPinnedIndexes(ctx context.Context) (indexes []id.CommitIndex, err error) {
	records, err := n.Tree.Ring.ListRecords(ctx, pinKeyPrefix, false)
	for _, record := range records {
		if record.PinnedIndex != 0 {
			indexes = append(indexes, record.PinnedIndex)
		}
	}
	return indexes, err
}

func isOutage(err error) bool {
	kind := errkind.Of(err)
	return kind == errkind.Unavailable || kind == errkind.OutcomeUnknown
}

// commitPins is commitRecords, repeated through an outage until ctx ends, so that even brief contact renews a pin.
func (n *Namespace) commitPins(ctx context.Context, writes ...pointer.RecordWrite) error {
	for {
		if err := n.commitRecords(ctx, writes...); !isOutage(err) || !goroutine.Sleep(ctx, outageRetryInterval) {
			return err
		}
	}
}

func (n *Namespace) commitRecords(ctx context.Context, writes ...pointer.RecordWrite) error {
	_, err := n.Tree.CommitRecords(ctx, writes...)
	return err
}
