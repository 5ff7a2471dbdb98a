package policy

import (
	"iter"
	"maps"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy/policypb"
)

const (
	// headKey is the prefix of the other keys, so a listing in several pages reads it first.
	headKey           = "policy/"
	checkoutKeyPrefix = "policy/checkout"
	quotaKeyPrefix    = "policy/quota/"
	formatVersion     = 1
	maxRecentKeyCount = 64
)

// Table has all checkouts and quotas as of one revision of the head record. It and its messages are immutable.
type Table struct {
	revision  id.CommitIndex
	head      *policypb.Head
	checkouts map[string]*policypb.Checkout // by path
	quotas    map[id.Identity]*quotaState
	layout    *layout
}

// IsAccounting reports whether peers report the usage of their commits.
func (t *Table) IsAccounting() bool { return t.head.GetIsAccounting() }

// GetCheckout returns the checkout of exactly this path, or nil.
func (t *Table) GetCheckout(path string) *policypb.Checkout { return t.checkouts[path] }

// CountCheckouts returns the number of a user's checkouts.
func (t *Table) CountCheckouts(uid uint32) (count int) {
	for _, checkout := range t.checkouts {
		if checkout.Uid == uid {
			count++
		}
	}
	return count
}

// ListCheckouts yields every checkout, in no particular order.
func (t *Table) ListCheckouts() iter.Seq[*policypb.Checkout] { return maps.Values(t.checkouts) }

// ListQuotas returns the quotas by directory.
func (t *Table) ListQuotas() map[id.Identity]*policypb.Quota {
	quotas := make(map[id.Identity]*policypb.Quota, len(t.quotas))
	for directory, state := range t.quotas {
		quotas[directory] = state.Quota
	}
	return quotas
}

func decodeHead(record pointer.Record) (*policypb.Head, error) {
	head := &policypb.Head{}
	if err := head.UnmarshalVT(record.Value); err != nil {
		return nil, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	if record.Revision == 0 {
		return head, nil
	}
	return head, record.CheckFormatVersion(int(head.FormatVersion), formatVersion)
}

// listChangedKeys returns the keys that have changed between t and head, if head still lists them all.
func (t *Table) listChangedKeys(head *policypb.Head) (keys []string, hasMove, isComplete bool) {
	count := head.ChangeCount - t.head.GetChangeCount()
	if count == 0 || count > uint64(len(head.RecentKeys)) { // That includes a count that a restored ring has lowered.
		return nil, false, false
	}
	for _, key := range head.RecentKeys[len(head.RecentKeys)-int(count):] {
		if hasMove = hasMove || len(key) == 0; len(key) > 0 {
			keys = append(keys, string(key))
		}
	}
	return keys, hasMove, true
}

// applyRecords returns the table that has the given head, and records in the place of those of t. One with revision zero
// is deleted. The layout and its caches survive a change of nothing but the figures of quotas.
func (t *Table) applyRecords(headRecord pointer.Record, records []pointer.Record, hasMove bool) (*Table, error) {
	head, err := decodeHead(headRecord)
	if err != nil {
		return nil, err
	}
	next := &Table{revision: headRecord.Revision, head: head, checkouts: map[string]*policypb.Checkout{}, quotas: map[id.Identity]*quotaState{}, layout: t.layout}
	maps.Copy(next.checkouts, t.checkouts)
	maps.Copy(next.quotas, t.quotas)
	for _, record := range records {
		isLayoutChanged, err := next.applyRecord(record)
		if err != nil {
			return nil, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
		}
		hasMove = hasMove || isLayoutChanged
	}
	if hasMove || next.layout == nil {
		next.layout = newLayout(next)
	}
	return next, nil
}

// replaceRecords is applyRecords for a listing of all records.
func (t *Table) replaceRecords(headRecord pointer.Record, records []pointer.Record) (*Table, error) {
	next, err := (&Table{}).applyRecords(headRecord, records, true)
	if err != nil {
		return nil, err
	}
	for directory, state := range next.quotas {
		state.localUsage = t.quotas[directory].getLocalUsage()
	}
	return next, nil
}

func (t *Table) applyRecord(record pointer.Record) (isLayoutChanged bool, err error) {
	if path, isCheckout := strings.CutPrefix(record.Key, checkoutKeyPrefix); isCheckout {
		if delete(t.checkouts, path); record.Revision != 0 {
			t.checkouts[path] = &policypb.Checkout{}
			err = t.checkouts[path].UnmarshalVT(record.Value)
		}
		return true, err
	}
	directory, err := id.ParseIdentity(strings.TrimPrefix(record.Key, quotaKeyPrefix))
	if err != nil {
		return false, err
	}
	previous, quota := t.quotas[directory], &policypb.Quota{}
	if delete(t.quotas, directory); record.Revision != 0 {
		err = quota.UnmarshalVT(record.Value)
		t.quotas[directory] = newQuotaState(quota, record.Revision, previous.getLocalUsage())
	}
	return previous == nil || record.Revision == 0, err
}

// Edit is a set of changes to a Table. The zero value has none.
type Edit struct {
	// A nil value deletes.
	checkouts map[string]*policypb.Checkout
	quotas    map[id.Identity]*policypb.Quota

	hasMove, startsAccounting bool
	// OtherWrites are committed with the changes, if there are any.
	OtherWrites []pointer.RecordWrite
}

// SetCheckout replaces the checkout of path, or deletes it if checkout is nil.
func (e *Edit) SetCheckout(path string, checkout *policypb.Checkout) {
	if e.checkouts == nil {
		e.checkouts = map[string]*policypb.Checkout{}
	}
	e.checkouts[path] = checkout
}

// SetQuota replaces the quota of directory, or deletes it if quota is nil.
func (e *Edit) SetQuota(directory id.Identity, quota *policypb.Quota) {
	if e.quotas == nil {
		e.quotas = map[id.Identity]*policypb.Quota{}
	}
	e.quotas[directory] = quota
}

// StartAccounting makes every peer report the usage of its commits from now on.
func (e *Edit) StartAccounting() { e.startsAccounting = true }

func (e *Edit) isEmpty() bool {
	return len(e.checkouts)+len(e.quotas) == 0 && !e.hasMove && !e.startsAccounting
}

// appendWrites appends the writes that commit e, or that only check the head if e is empty, provided that t is current.
func (e *Edit) appendWrites(writes []pointer.RecordWrite, t *Table) []pointer.RecordWrite {
	if e.isEmpty() {
		return append(writes, pointer.RecordWrite{Action: pointer.CheckRecord, Key: headKey, ExpectedRevision: t.revision})
	}
	head := &policypb.Head{FormatVersion: formatVersion, ChangeCount: t.head.GetChangeCount(), IsAccounting: t.IsAccounting() || e.startsAccounting}
	head.RecentKeys = append(head.RecentKeys, t.head.GetRecentKeys()...)
	addWrite := func(key string, isDeleted bool, marshal func() ([]byte, error)) {
		write := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: pointer.AnyRevision}
		if !isDeleted {
			write.Action = pointer.PutRecord
			write.Value, _ = marshal() // These messages always encode.
		}
		writes, head.RecentKeys, head.ChangeCount = append(writes, write), append(head.RecentKeys, []byte(key)), head.ChangeCount+1
	}
	for path, checkout := range e.checkouts {
		addWrite(checkoutKeyPrefix+path, checkout == nil, checkout.MarshalVT)
	}
	for directory, quota := range e.quotas {
		addWrite(quotaKeyPrefix+directory.String(), quota == nil, quota.MarshalVT)
	}
	if e.hasMove || e.startsAccounting {
		head.RecentKeys, head.ChangeCount = append(head.RecentKeys, nil), head.ChangeCount+1
	}
	head.RecentKeys = head.RecentKeys[max(len(head.RecentKeys)-maxRecentKeyCount, 0):]
	value, _ := head.MarshalVT()
	return append(append(writes, e.OtherWrites...), pointer.RecordWrite{Key: headKey, ExpectedRevision: t.revision, Value: value})
}
