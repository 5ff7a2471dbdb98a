package history

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	snapshotKeyPrefix     = "snapshot/"
	snapshotFormatVersion = 1
	// maxSnapshotsPerUser keeps the ring's coordination state small. No limit is shared, so no user can block another.
	maxSnapshotsPerUser = 1000
)

var snapshotNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._+:-]*$`)

// hasSnapshotNameSyntax checks the length apart, because a counted repetition of these classes compiles to 2 MB.
func hasSnapshotNameSyntax(name string) bool {
	return utf8.RuneCountInString(name) <= 63 && snapshotNamePattern.MatchString(name)
}

// Snapshot is a named commit index, which is retained until the snapshot is deleted.
type Snapshot struct {
	Name       string
	Index      id.CommitIndex
	CreateTime time.Time
	UID        uint32
	Author     string
}

// snapshotValue is the value of a snapshot's ring record; see docs/formats/records.md.
type snapshotValue struct {
	FormatVersion int    `json:"format_version"`
	UID           uint32 `json:"uid"`
	Author        string `json:"author"`
}

func decodeSnapshot(record pointer.Record) (Snapshot, error) {
	var value snapshotValue
	if err := json.Unmarshal(record.Value, &value); err != nil {
		return Snapshot{}, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	if err := record.CheckFormatVersion(value.FormatVersion, snapshotFormatVersion); err != nil {
		return Snapshot{}, err
	}
	name := strings.TrimPrefix(record.Key, snapshotKeyPrefix)
	return Snapshot{Name: name, Index: record.PinnedIndex, CreateTime: record.Time, UID: value.UID, Author: value.Author}, nil
}

func checkSnapshotName(name string) error {
	switch {
	case !hasSnapshotNameSyntax(name):
		return errkind.Invalid.Errorf("snapshot name %q must start with a letter or digit, and have at most 63 letters, digits and . _ + : -", name)
	case snapshotKeyPrefix+name == pointer.BackupSnapshotKey:
		return errkind.Invalid.Errorf("snapshot name %q is reserved for `pumalo ring backup`", name)
	case getKeyword(name) != "" || isTimeSyntax(name):
		return errkind.Invalid.Errorf("snapshot name %[1]q would be read as a time; add a prefix, as in review-%[1]s", name)
	}
	return nil
}

// CreateSnapshot names index. It fails with errkind.Exists if the name is in use.
func (h *History) CreateSnapshot(ctx context.Context, credentials *namespace.Credentials, name string, index id.CommitIndex) (Snapshot, error) {
	if err := checkSnapshotName(name); err != nil {
		return Snapshot{}, err
	}
	records, err := h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix, false)
	ownCount := 0
	for _, record := range records {
		if existing, _ := decodeSnapshot(record); existing.Name == name {
			return Snapshot{}, errkind.Exists.Errorf("snapshot %q exists already; its creator, %q, or root can delete it", name, existing.Author)
		} else if existing.UID == credentials.UID {
			ownCount++
		}
	}
	switch {
	case err != nil:
		return Snapshot{}, err
	case ownCount >= maxSnapshotsPerUser:
		return Snapshot{}, newSnapshotLimitError(credentials)
	case index == 0:
		return Snapshot{}, errkind.Invalid.Errorf("the cluster had no commit at that time")
	}
	value, err := json.Marshal(snapshotValue{snapshotFormatVersion, credentials.UID, credentials.User})
	if err != nil {
		return Snapshot{}, err
	}
	commit, err := h.commitRecord(ctx, pointer.RecordWrite{Key: snapshotKeyPrefix + name, Value: value, PinnedIndex: index})
	if errors.Is(err, errkind.Stale) {
		err = errkind.Exists.Errorf("snapshot %q exists already", name)
	}
	if err == nil {
		err = h.undoExcessSnapshot(ctx, credentials, name, commit.Index)
	}
	return Snapshot{Name: name, Index: index, CreateTime: commit.Time, UID: credentials.UID, Author: credentials.User}, err
}

func newSnapshotLimitError(credentials *namespace.Credentials) error {
	return errkind.TooLarge.Errorf("user %q has %d snapshots, which is the limit; delete one first", credentials.User, maxSnapshotsPerUser)
}

// undoExcessSnapshot deletes the snapshot of revision again if concurrent ones that committed earlier have reached the limit.
// If they cannot be listed, the snapshot stands.
func (h *History) undoExcessSnapshot(ctx context.Context, credentials *namespace.Credentials, name string, revision id.CommitIndex) error {
	records, _ := h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix, false)
	if len(records) <= maxSnapshotsPerUser {
		return nil
	}
	earlier := slices.DeleteFunc(records, func(record pointer.Record) bool {
		existing, _ := decodeSnapshot(record)
		return existing.UID != credentials.UID || record.Revision >= revision
	})
	if len(earlier) < maxSnapshotsPerUser {
		return nil
	}
	_, err := h.commitRecord(ctx, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: snapshotKeyPrefix + name, ExpectedRevision: revision})
	if err != nil {
		return errkind.OutcomeUnknown.Errorf("the snapshot exceeds the limit, and may remain: %w", err)
	}
	return newSnapshotLimitError(credentials)
}

// DeleteSnapshot deletes a snapshot, which only its creator and root may do.
func (h *History) DeleteSnapshot(ctx context.Context, credentials *namespace.Credentials, name string) error {
	if !hasSnapshotNameSyntax(name) {
		return checkSnapshotName(name)
	}
	records, err := h.tree.Ring.ReadRecords(ctx, []string{snapshotKeyPrefix + name})
	if err != nil {
		return err
	}
	if records[0].Revision == 0 {
		return errkind.NotFound.Errorf("there is no snapshot %q", name)
	}
	snapshot, err := decodeSnapshot(records[0])
	if err != nil {
		return err
	}
	if !credentials.IsRoot() && credentials.UID != snapshot.UID {
		return errkind.NotPermitted.Errorf("only root and its creator, %q, may delete snapshot %q", snapshot.Author, name)
	}
	_, err = h.commitRecord(ctx, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: snapshotKeyPrefix + name, ExpectedRevision: records[0].Revision})
	if errors.Is(err, errkind.Stale) { // Another caller has deleted or replaced the snapshot since the read.
		return h.DeleteSnapshot(ctx, credentials, name)
	}
	return err
}

func (h *History) commitRecord(ctx context.Context, write pointer.RecordWrite) (pointer.Commit, error) {
	commit, err := h.tree.CommitRecords(ctx, write)
	if h.tree.RecordSeen(hashRecordKey(write.Key), commit.Index); err == nil && write.Action == pointer.DeleteRecord {
		h.tree.RememberListing(write.Key+"\x00", nil)
	}
	return commit, err
}

// hashRecordKey returns the identity under which the tree remembers the changes of a record.
func hashRecordKey(key string) id.Identity {
	hash := id.HashBlock([]byte(key))
	return id.Identity(hash[:])
}

// ListSnapshots returns the snapshots whose names start with prefix, in name order. Without a ring majority it
// returns the last known ones.
func (h *History) ListSnapshots(ctx context.Context, prefix string) ([]Snapshot, error) {
	snapshots, _, err := h.readSnapshots(ctx, prefix)
	return snapshots, err
}

// ListSnapshotNames returns the names of all snapshots in byte order.
func (h *History) ListSnapshotNames(ctx context.Context) (names []string, err error) {
	snapshots, err := h.ListSnapshots(ctx, "")
	for _, snapshot := range snapshots {
		names = append(names, snapshot.Name)
	}
	return names, err
}

func (h *History) readSnapshots(ctx context.Context, prefix string) (snapshots []Snapshot, hasMajority bool, err error) {
	var records []pointer.Record
	hasMajority, err = tryWithMajority(ctx, func(ctx context.Context) (err error) {
		records, err = h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix+prefix, false)
		return err
	})
	if !hasMajority {
		records, err = h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix+prefix, true)
		records = slices.DeleteFunc(records, h.tree.HasSeenDeleted)
	} else if err == nil {
		h.tree.RememberListing(snapshotKeyPrefix+prefix, records)
	}
	snapshots = make([]Snapshot, len(records))
	for index := 0; index < len(records) && err == nil; index++ {
		h.tree.RecordSeen(hashRecordKey(records[index].Key), records[index].Revision)
		snapshots[index], err = decodeSnapshot(records[index])
	}
	return snapshots, hasMajority, err
}

func (h *History) resolveSnapshot(ctx context.Context, name string) (id.CommitIndex, error) {
	if hasSnapshotNameSyntax(name) {
		snapshots, hasMajority, err := h.readSnapshots(ctx, name)
		if err != nil {
			return 0, err
		}
		if len(snapshots) > 0 && snapshots[0].Name == name {
			if !hasMajority {
				err = h.checkSnapshotNotSeenLater(ctx, name)
			}
			return snapshots[0].Index, err
		}
		if !hasMajority {
			return 0, errkind.Unavailable.Errorf("no reachable ring member knows this snapshot, and no majority confirms that it does not exist")
		}
	}
	return 0, errkind.NotFound.Errorf("no snapshot has this name, and it is not a time such as 14:30, 2027-01-08 14:30, yesterday, 90m, @1234 or last-known")
}

// checkSnapshotNotSeenLater fails if this peer may have seen a change of the snapshot that no reachable member has.
func (h *History) checkSnapshotNotSeenLater(ctx context.Context, name string) error {
	_, err := h.tree.Ring.GetLastKnown(ctx)
	if lagging, isLagging := errors.AsType[*pointer.LaggingError](err); isLagging {
		return h.tree.CheckNotSeenAfter(hashRecordKey(snapshotKeyPrefix+name), lagging.Index)
	}
	return err
}
