package acl

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// settingKey is the ring record that exists once ACLs are enabled. They are never disabled.
	settingKey           = "setting/acl"
	settingFormatVersion = 1
)

// ErrDisabled refuses an ACL in a cluster that has not enabled them.
var ErrDisabled = errkind.Unsupported.Errorf("ACLs are not enabled in this cluster; `pumalo ring acl enable` enables them")

// Enable commits the setting. The caller checks that every node reads ACLs.
func Enable(ctx context.Context, ring pointer.Ring) error {
	value, _ := json.Marshal(map[string]int{"format_version": settingFormatVersion}) // An integer always encodes.
	_, err := ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: settingKey, Value: value, ExpectedRevision: pointer.AnyRevision}}})
	return err
}

// Setting is what one node knows of whether the cluster has enabled ACLs. It is safe for concurrent use.
type Setting struct {
	ring       pointer.Ring
	markerPath string
	isEnabled  atomic.Bool
}

// NewSetting returns a Setting that keeps its knowledge in the file at markerPath, which may be empty, for a start without a ring.
func NewSetting(ring pointer.Ring, markerPath string) *Setting {
	s := &Setting{ring: ring, markerPath: markerPath}
	_, err := os.Stat(markerPath)
	s.isEnabled.Store(err == nil)
	return s
}

// IsKnownEnabled makes no network call.
func (s *Setting) IsKnownEnabled() bool { return s.isEnabled.Load() }

// RecordEnabled follows the sight of a stored ACL, or of the ring record.
func (s *Setting) RecordEnabled() {
	if !s.isEnabled.Swap(true) && s.markerPath != "" {
		_ = os.WriteFile(s.markerPath, nil, 0o600) // Without the marker, the next start asks the ring.
	}
}

// ReadEnabled asks the ring, unless ACLs are known to be enabled.
func (s *Setting) ReadEnabled(ctx context.Context) (bool, error) {
	err := s.RequireEnabled(ctx)
	if errors.Is(err, ErrDisabled) {
		return false, nil
	}
	return err == nil, err
}

// RequireEnabled is ReadEnabled, with ErrDisabled in place of false.
func (s *Setting) RequireEnabled(ctx context.Context) error {
	if s.IsKnownEnabled() {
		return nil
	}
	records, err := s.ring.ReadRecords(ctx, []string{settingKey})
	if err != nil {
		return err
	} else if records[0].Revision == 0 {
		return ErrDisabled
	}
	s.RecordEnabled()
	return nil
}
