// Package audit records the acts of administrators in the ring, each in the transaction that performs it.
package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	keyPrefix     = "audit/"
	formatVersion = 1
)

// Action is what an administrator did. Its values are stored, and appear in `pumalo audit --json`.
type Action string

// The actions.
const (
	Purge         Action = "purge"
	ForcedCheckin Action = "forced_checkin"
	SetQuota      Action = "set_quota"
	RemoveQuota   Action = "remove_quota"
)

// Event is one act.
type Event struct {
	Time   time.Time      `json:"-"` // that of its commit
	Index  id.CommitIndex `json:"-"`
	Action Action         `json:"action"`
	Path   []byte         `json:"path"`
	User   string         `json:"user"`
	Host   string         `json:"host"`
	Detail string         `json:"detail"`
}

// recordValue is described in docs/formats/records.md.
type recordValue struct {
	FormatVersion int `json:"format_version"`
	Event
}

// NewWrite returns the write that records event permanently.
func NewWrite(event Event) pointer.RecordWrite {
	value, _ := json.Marshal(recordValue{formatVersion, event}) // strings and integers always encode
	return pointer.RecordWrite{Key: keyPrefix + rand.Text(), Value: value}
}

// ListEvents returns every event, oldest first.
func ListEvents(ctx context.Context, ring pointer.Ring) ([]Event, error) {
	records, err := ring.ListRecords(ctx, keyPrefix, false)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(records, func(a, b pointer.Record) int { return cmp.Compare(a.Revision, b.Revision) })
	events := make([]Event, len(records))
	for index, record := range records {
		var value recordValue
		if err := json.Unmarshal(record.Value, &value); err != nil {
			return nil, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
		}
		if err := record.CheckFormatVersion(value.FormatVersion, formatVersion); err != nil {
			return nil, err
		}
		value.Time, value.Index = record.Time, record.Revision
		events[index] = value.Event
	}
	return events, nil
}
