package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

// docs/formats/buckets.md describes the file.
const (
	membershipFileName   = "buckets"
	membershipMagic      = "PMBK"
	membershipVersion    = 1
	membershipHeaderSize = len(membershipMagic) + 2
	membershipRecordSize = 12

	minimumSaveInterval = 200 * time.Millisecond
	saveRetryInterval   = 10 * time.Second
)

// membership is a record of the file: this peer is a member of a bucket.
type membership struct {
	bucket      bucket
	memberSince int64
}

func encodeMemberships(layout bucketLayout, memberships []membership) []byte {
	data := append([]byte(membershipMagic), membershipVersion, byte(layout.bits))
	for _, record := range memberships {
		data = binary.BigEndian.AppendUint32(data, uint32(record.bucket))
		data = binary.BigEndian.AppendUint64(data, uint64(record.memberSince))
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeMemberships(layout bucketLayout, data []byte) ([]membership, error) {
	end := len(data) - crc32.Size
	if end < membershipHeaderSize || !bytes.HasPrefix(data, []byte(membershipMagic)) ||
		binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errkind.Corrupt.Errorf("its %d bytes fail the magic number or checksum", len(data))
	}
	if version := data[len(membershipMagic)]; version != membershipVersion {
		return nil, errkind.Unsupported.Errorf("it has format version %d, and this program reads version %d", version, membershipVersion)
	}
	if bits := int(data[len(membershipMagic)+1]); bits != layout.bits {
		return nil, errkind.Invalid.Errorf("it was written with %d bucket bits, but %d are configured; the number is fixed when a cluster is created", bits, layout.bits)
	}
	var memberships []membership
	for record := range slices.Chunk(data[membershipHeaderSize:end], membershipRecordSize) {
		if len(record) < membershipRecordSize || binary.BigEndian.Uint32(record) >= uint32(layout.count) {
			return nil, errkind.Corrupt.Errorf("record %d is truncated or out of range", len(memberships))
		}
		memberships = append(memberships, membership{bucket(binary.BigEndian.Uint32(record)), int64(binary.BigEndian.Uint64(record[4:]))})
	}
	return memberships, nil
}

func (s *Service) getMembershipPath() string {
	return s.config.FS.PathJoin(s.config.Directory, membershipFileName)
}

// loadHoldings restores the bucket states. The disk may be old, so a member restarts as joining. Without a usable
// file, each bucket with a block is partial, which is safe.
func (s *Service) loadHoldings() error {
	if err := s.config.FS.MkdirAll(s.config.Directory, 0o700); err != nil {
		return fmt.Errorf("create the bucket state directory: %w", err)
	}
	memberships, err := s.readMemberships()
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.SyncDirectory(s.config.FS, s.config.FS.PathDir(s.config.Directory))
	}
	if errors.Is(err, errkind.Corrupt) {
		s.config.Logger.Warn("ignoring a corrupt bucket state file", "path", s.getMembershipPath(), "error", err)
	} else if err != nil {
		return fmt.Errorf("read bucket state file %s: %w", s.getMembershipPath(), err)
	}
	for _, record := range memberships {
		s.holdings.setStateLocked(record.bucket, stateJoining)
		s.holdings.buckets[record.bucket].memberSince = record.memberSince
	}
	first, last := hashRange{}.getBounds()
	err = s.config.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		s.holdings.observeBlock(entry, true)
		return true
	})
	s.holdings.isRestarted = s.holdings.stateCounts[stateNone] < s.layout.count
	s.config.Store.SetObserver(s.holdings.observeBlock)
	return err
}

func (s *Service) readMemberships() ([]membership, error) {
	file, err := s.config.FS.Open(s.getMembershipPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return decodeMemberships(s.layout, data)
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
	_, err = file.Write(encodeMemberships(s.layout, s.holdings.listMemberships()))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.config.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.config.FS, s.config.Directory)
}

func (h *holdings) listMemberships() []membership {
	h.mu.Lock()
	defer h.mu.Unlock()
	var memberships []membership
	for index := range h.buckets {
		if held := &h.buckets[index]; held.state.isMember() {
			memberships = append(memberships, membership{bucket(index), held.memberSince})
		}
	}
	return memberships
}
