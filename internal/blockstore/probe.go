package blockstore

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	probeName = "probe"
	// The disk is probed every probeInterval and after each error, but at most once per minProbeInterval.
	probeInterval, minProbeInterval = 15 * time.Second, time.Second
	// A disk has failed after two consecutive probes have, or once a probe has taken probeTimeout.
	probeTimeout = time.Minute

	// A disk has also failed if maxWriteErrorCount successful probes each follow a failed write of the log, at most
	// writeErrorWindow apart. No probe can show the end of that, so it lasts for writeFailureBackoff.
	maxWriteErrorCount  = 3
	writeErrorWindow    = time.Minute
	writeFailureBackoff = 5 * time.Minute
)

// GetDiskFailure returns nil unless the disk has failed. Put and Confirm then fail with the same error, until a probe
// succeeds again. A full disk has not failed.
func (s *Store) GetDiskFailure() error {
	if failure := s.diskFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (s *Store) setDiskFailure(cause error) {
	failure := errkind.Unavailable.Errorf("the disk of block store %s has failed: %w", s.config.Directory, cause)
	if s.diskFailure.Swap(&failure) == nil {
		s.config.Logger.Error("the block store's disk has failed", "error", cause)
	}
}

// isDiskFault excludes the errors of a full disk, and of a process that lacks descriptors.
func isDiskFault(err error) bool {
	return err != nil && errkind.Of(err) != errkind.NoSpace && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE)
}

// reportWriteError is reportDiskError for a write or sync of the log.
func (s *Store) reportWriteError(err error) error {
	if isDiskFault(err) {
		s.writeError.Store(&err)
	}
	return s.reportDiskError(err)
}

func (s *Store) runProbes() {
	var writeErrorCount int
	var writeErrorTime time.Time
	for hasFailed := false; s.probeSignal.WaitWithTimeout(s.lifetime, probeInterval); goroutine.Sleep(s.lifetime, minProbeInterval) {
		timer := time.AfterFunc(probeTimeout, func() { s.setDiskFailure(errors.New("a write has taken over " + probeTimeout.String())) })
		err := s.probeDisk()
		timer.Stop()
		writeErr := s.writeError.Swap(nil)
		if isDiskFault(err) {
			if hasFailed {
				s.setDiskFailure(err)
			}
			hasFailed, writeErrorCount = true, 0
			s.probeSignal.Notify()
			continue
		}
		if hasFailed = false; writeErr != nil {
			if time.Since(writeErrorTime) > writeErrorWindow {
				writeErrorCount = 0
			}
			writeErrorCount, writeErrorTime = writeErrorCount+1, time.Now()
		}
		if writeErrorCount == maxWriteErrorCount {
			s.setDiskFailure(*writeErr)
			writeErrorCount = 0
			goroutine.Sleep(s.lifetime, writeFailureBackoff)
		} else if s.diskFailure.Swap(nil) != nil {
			s.config.Logger.Info("the block store's disk works again")
		}
	}
}

// probeDisk writes and syncs one byte, and reads it from the disk.
func (s *Store) probeDisk() error {
	file, err := s.config.FS.OpenReadWrite(s.getPath(probeName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data := []byte{1}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		_, err = atomicfile.NewDirectReader(file).ReadAt(data, 0)
	}
	return errors.Join(err, file.Close())
}
