package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	membershipFileName = "buckets"

	minimumSaveInterval = 200 * time.Millisecond
	saveRetryInterval   = 10 * time.Second
)

func (s *Service) getMembershipPath() string {
	return s.config.FS.PathJoin(s.config.Directory, membershipFileName)
}

// loadHoldings restores the bucket states. The disk may be old, so a member restarts as joining. Without a usable
// file, each bucket with a block is partial, which is safe.
func (s *Service) loadHoldings() error {
	if err := atomicfile.CreateDirectory(s.config.FS, s.config.Directory); err != nil {
		return fmt.Errorf("create the bucket state directory: %w", err)
	}
	saved, err := s.readSavedState()
	if errors.Is(err, errkind.Corrupt) {
		s.config.Logger.Warn("ignoring a corrupt bucket state file", "path", s.getMembershipPath(), "error", err)
	} else if err != nil {
		return fmt.Errorf("read bucket state file %s: %w", s.getMembershipPath(), err)
	}
	s.holdings.isInitialized = saved.isClusterInitialized
	for _, record := range saved.memberships {
		s.holdings.setStateLocked(record.bucket, stateJoining)
		held := &s.holdings.buckets[record.bucket]
		held.memberSince, held.isContinuous = record.memberSince, record.isContinuous
	}
	s.config.Store.SetObserver(s.holdings.observeBlock)
	counts, _ := s.holdings.getStateCounts()
	s.holdings.isRestarted = counts[stateNone] < s.layout.count
	return nil
}

// readSavedState returns the zero state if there is no file.
func (s *Service) readSavedState() (savedState, error) {
	data, err := atomicfile.ReadFile(s.config.FS, s.getMembershipPath())
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{}, nil
	} else if err != nil {
		return savedState{}, err
	}
	return decodeSavedState(s.layout, data)
}

// runSaveLoop writes the memberships after they change, and once more when the service closes.
func (s *Service) runSaveLoop() {
	for isOpen := true; isOpen; {
		isOpen = s.holdings.saveSignal.Wait(s.lifetime)
		delay := minimumSaveInterval
		if err := s.saveMemberships(); err != nil {
			s.config.Logger.Warn("cannot write the bucket state file", "path", s.getMembershipPath(), "error", err)
			s.holdings.saveSignal.Notify()
			delay = saveRetryInterval
		}
		goroutine.Sleep(s.lifetime, delay)
	}
}

func (s *Service) saveMemberships() error {
	path := s.getMembershipPath()
	file, err := s.config.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(s.holdings.getSavedState().encode(s.layout))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.config.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.config.FS, s.config.Directory)
}

func (h *holdings) getSavedState() savedState {
	h.mu.Lock()
	defer h.mu.Unlock()
	saved := savedState{isClusterInitialized: h.isInitialized}
	for index := range h.buckets {
		if held := &h.buckets[index]; held.state.isMember() {
			saved.memberships = append(saved.memberships, membership{bucket(index), held.memberSince, held.isContinuous})
		}
	}
	return saved
}
