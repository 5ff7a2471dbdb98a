package blockstore

import (
	"context"
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/id"
)

func getTweak(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func (s *Store) needsEncryption(segment *segment) bool {
	return segment.cipher == nil && s.config.DiskKey.IsSet()
}

// StartEncryption removes the quarantine files, and has compaction rewrite every plaintext segment in the background.
// Config.DiskKey must be set. It may be repeated.
func (s *Store) StartEncryption(ctx context.Context) error {
	s.maintenanceSignal.Notify()
	return s.removeQuarantineFiles(ctx)
}

// selectSegmentToEncrypt adds one plaintext segment to the next round of maintenance, so that a long conversion delays
// neither the index files nor the compactions that release space.
func (s *Store) selectSegmentToEncrypt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var oldest *segment
	for _, segment := range s.mu.segments {
		if s.needsEncryption(segment) && !segment.mustEncrypt && (oldest == nil || segment.number < oldest.number) {
			oldest = segment
		}
	}
	if oldest != nil {
		oldest.mustEncrypt = true
		s.maintenanceSignal.Notify()
	}
}
