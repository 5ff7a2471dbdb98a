package history

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/lazyregexp"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	snapshotKeyPrefix         = "snapshot/"
	snapshotFormatVersion     = 1
	pathSnapshotFormatVersion = 2
	// maxSnapshotsPerUser keeps the ring's coordination state small. No limit is shared, so no user can block another.
	maxSnapshotsPerUser = 1000
)

var snapshotNamePattern = lazyregexp.New(`^[\pL\pN][\pL\pN._+:-]*$`)

// hasSnapshotNameSyntax checks the length apart, because a counted repetition of these classes compiles to 2 MB.
func hasSnapshotNameSyntax(name string) bool {
	return utf8.RuneCountInString(name) <= 63 && snapshotNamePattern().MatchString(name)
}

// Snapshot is a named commit index, which is retained until the snapshot is deleted or expires.
type Snapshot struct {
	Name       string
	Index      id.CommitIndex
	CreateTime time.Time
	UID        uint32
	Author     string
	// Creator has the user's groups at the creation. It is nil if an earlier release has created the snapshot.
	Creator *namespace.Credentials
	// Path is all that the snapshot retains, and "/" for the whole tree. ExpiryTime is zero if it never expires.
	Path       string
	ExpiryTime time.Time

	scope *snapshotScope // nil for the whole tree
}

// snapshotValue is the value of a snapshot's ring record; see docs/formats/records.md.
type snapshotValue struct {
	FormatVersion int    `json:"format_version"`
	UID           uint32 `json:"uid"`
	Author        string `json:"author"`
	// Groups starts with the primary one.
	Groups     []uint32       `json:"groups,omitempty"`
	TimeToLive time.Duration  `json:"time_to_live_nanoseconds,omitempty"`
	Scope      *snapshotScope `json:"scope,omitempty"`
	// CreateTime is set if the snapshot is restored from a backup.
	CreateTime time.Time `json:"create_time,omitzero"`
}

func (v snapshotValue) describe(record pointer.Record) Snapshot {
	snapshot := Snapshot{Name: strings.TrimPrefix(record.Key, snapshotKeyPrefix), Index: record.PinnedIndex, CreateTime: record.Time, UID: v.UID, Author: v.Author,
		Path: "/", scope: v.Scope}
	if len(v.Groups) > 0 {
		snapshot.Creator = &namespace.Credentials{UID: v.UID, GID: v.Groups[0], Groups: v.Groups[1:]}
	}
	if !v.CreateTime.IsZero() {
		snapshot.CreateTime = v.CreateTime
	}
	if v.TimeToLive != 0 {
		snapshot.ExpiryTime = record.Time.Add(v.TimeToLive)
	}
	if v.Scope != nil {
		snapshot.Path, snapshot.Index = string(v.Scope.Path), v.Scope.CommitIndex
	}
	return snapshot
}

func decodeSnapshot(record pointer.Record) (Snapshot, error) {
	var value snapshotValue
	if err := json.Unmarshal(record.Value, &value); err != nil {
		return Snapshot{}, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	supportedVersion := snapshotFormatVersion
	if value.Scope != nil {
		supportedVersion = pathSnapshotFormatVersion
	}
	if err := record.CheckFormatVersion(value.FormatVersion, supportedVersion); err != nil {
		return Snapshot{}, err
	}
	return value.describe(record), nil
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

// CreateSnapshot names the whole tree of index, for good. It fails with errkind.Exists if the name is in use.
func (h *History) CreateSnapshot(ctx context.Context, credentials *namespace.Credentials, name string, index id.CommitIndex) (Snapshot, error) {
	if _, err := h.checkNewSnapshot(ctx, credentials, name, index); err != nil {
		return Snapshot{}, err
	}
	return h.commitSnapshot(ctx, credentials, name, time.Time{}, pointer.RecordWrite{PinnedIndex: index}, nil, nil)
}

// CreatePathSnapshot is CreateSnapshot for the request's path, which the caller must be able to read. The snapshot is deleted after
// timeToLive, unless that is zero.
func (h *History) CreatePathSnapshot(ctx context.Context, request Request, name string, index id.CommitIndex, timeToLive time.Duration) (Snapshot, error) {
	return h.RecreateSnapshot(ctx, request, Snapshot{Name: name, Index: index, Creator: request.Credentials}, timeToLive)
}

// RecreateSnapshot is CreatePathSnapshot with the name, index, creator and creation time of template. A zero time is the present.
func (h *History) RecreateSnapshot(ctx context.Context, request Request, template Snapshot, timeToLive time.Duration) (snapshot Snapshot, err error) {
	name, index, creator := template.Name, template.Index, template.Creator
	if timeToLive < 0 {
		return snapshot, errkind.Invalid.Errorf("the time to live is %s, expected at least 0", timeToLive)
	}
	var ownMemberCount int
	err = request.runStep(ctx, func(ctx context.Context) (err error) {
		ownMemberCount, err = h.checkNewSnapshot(ctx, creator, name, index)
		return err
	})
	if err != nil {
		return snapshot, err
	}
	scope, values, err := h.buildScope(ctx, request, index)
	if err != nil {
		return snapshot, err
	}
	if ownMemberCount+scope.getMemberCount() > maxScopeMembersPerUser {
		return snapshot, errkind.TooLarge.Errorf("the snapshots of paths by user %q would have more than %d entries in all, which is the limit; delete one first",
			creator.User, maxScopeMembersPerUser)
	}
	err = request.runStep(ctx, func(ctx context.Context) (err error) {
		snapshot, err = h.commitSnapshot(ctx, creator, name, template.CreateTime, pointer.RecordWrite{PinnedIndex: index, TimeToLive: timeToLive}, scope, values)
		return err
	})
	return snapshot, err
}

// checkNewSnapshot returns the number of identities in the scopes of the user's snapshots.
func (h *History) checkNewSnapshot(ctx context.Context, credentials *namespace.Credentials, name string, index id.CommitIndex) (ownMemberCount int, err error) {
	if err := checkSnapshotName(name); err != nil {
		return 0, err
	}
	records, err := h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix, false)
	ownCount := 0
	for _, record := range records {
		if existing, _ := decodeSnapshot(record); existing.Name == name {
			return 0, errkind.Exists.Errorf("snapshot %q exists already; its creator, %q, or root can delete it", name, existing.Author)
		} else if existing.UID == credentials.UID {
			ownCount, ownMemberCount = ownCount+1, ownMemberCount+existing.scope.getMemberCount()
		}
	}
	switch {
	case err != nil:
		return 0, err
	case ownCount >= maxSnapshotsPerUser:
		return 0, newSnapshotLimitError(credentials)
	case index == 0:
		return 0, errkind.Invalid.Errorf("the cluster had no commit at that time")
	}
	return ownMemberCount, nil
}

// commitSnapshot takes the PinnedIndex and TimeToLive from pin. scope is nil for the whole tree, and otherwise has scopeValues.
func (h *History) commitSnapshot(ctx context.Context, credentials *namespace.Credentials, name string, createTime time.Time, pin pointer.RecordWrite,
	scope *snapshotScope, scopeValues []pointer.Scope,
) (Snapshot, error) {
	value := snapshotValue{FormatVersion: snapshotFormatVersion, UID: credentials.UID, Author: credentials.User,
		Groups: append([]uint32{credentials.GID}, credentials.Groups...), TimeToLive: pin.TimeToLive, Scope: scope, CreateTime: createTime}
	write := pin
	if write.Key = snapshotKeyPrefix + name; scope != nil {
		value.FormatVersion, write.PinnedIndex = pathSnapshotFormatVersion, 0
	}
	var scopeWrites []pointer.RecordWrite
	for position, key := range scope.listKeys() {
		pin.Key, pin.Value = key, scopeValues[position]
		scopeWrites = append(scopeWrites, pin)
	}
	var err error
	if write.Value, err = json.Marshal(value); err != nil {
		return Snapshot{}, err
	}
	commit, err := h.commitRecord(ctx, write, scopeWrites...)
	if errors.Is(err, errkind.Stale) {
		err = errkind.Exists.Errorf("snapshot %q exists already", name)
	}
	snapshot := value.describe(pointer.Record{Key: write.Key, Time: commit.Time, PinnedIndex: write.PinnedIndex})
	if err == nil {
		err = h.undoExcessSnapshot(ctx, credentials, snapshot, commit.Index)
	}
	return snapshot, err
}

func newSnapshotLimitError(credentials *namespace.Credentials) error {
	return errkind.TooLarge.Errorf("user %q has %d snapshots, which is the limit; delete one first", credentials.User, maxSnapshotsPerUser)
}

// undoExcessSnapshot deletes the snapshot of revision again if concurrent ones that committed earlier have reached the limit.
// If they cannot be listed, the snapshot stands.
func (h *History) undoExcessSnapshot(ctx context.Context, credentials *namespace.Credentials, snapshot Snapshot, revision id.CommitIndex) error {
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
	if err := h.deleteRecords(ctx, snapshot, revision); err != nil {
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
	err = h.deleteRecords(ctx, snapshot, records[0].Revision)
	if errors.Is(err, errkind.Stale) { // Another caller has deleted or replaced the snapshot since the read.
		return h.DeleteSnapshot(ctx, credentials, name)
	}
	return err
}

func (h *History) deleteRecords(ctx context.Context, snapshot Snapshot, revision id.CommitIndex) error {
	var scopeWrites []pointer.RecordWrite
	for _, key := range snapshot.scope.listKeys() {
		scopeWrites = append(scopeWrites, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: pointer.AnyRevision})
	}
	_, err := h.commitRecord(ctx, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: snapshotKeyPrefix + snapshot.Name, ExpectedRevision: revision}, scopeWrites...)
	return err
}

func (h *History) commitRecord(ctx context.Context, write pointer.RecordWrite, scopeWrites ...pointer.RecordWrite) (pointer.Commit, error) {
	commit, err := h.tree.CommitRecords(ctx, append(scopeWrites, write)...)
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

// ListCurrentSnapshots returns all snapshots, and fails without a ring majority.
func (h *History) ListCurrentSnapshots(ctx context.Context) ([]Snapshot, error) {
	records, err := h.tree.Ring.ListRecords(ctx, snapshotKeyPrefix, false)
	snapshots := make([]Snapshot, len(records))
	for index := 0; index < len(records) && err == nil; index++ {
		snapshots[index], err = decodeSnapshot(records[index])
	}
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
			if err == nil && snapshots[0].scope != nil {
				err = h.tree.CheckRetained(ctx, snapshots[0].Index)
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
